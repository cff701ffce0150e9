"""Both seats of a room wait for backfilled players when server 3 dies. The new players play for 5 s. Then servers 1 and 2 die, server 2
returns with an old disk and server 3 with its own, and server 1 returns 3 s later. The control keeps the disk of server 2."""

from __future__ import annotations
import collections
import sys
import time

import check
from harness import RECORD_DIRECTORY, Clients, Cluster, run_main
from old_disk import back_up_stopped_server, create_room, record_replay, restart_without_leader

ROOM_COUNT = 6


def main() -> int:
    cluster, clients = Cluster(3), Clients()
    rooms = [
        create_room(cluster, room_index, features=["backfill"], frame_limit=1200) for room_index in range(ROOM_COUNT)
    ]
    for room_index, room in enumerate(rooms):
        for seat, token in enumerate(room["tokens"]):
            clients.start_session(room_index, token, [seat])
    time.sleep(1)
    back_up_stopped_server(cluster)
    time.sleep(1)
    tokens = {}
    for room_index, room in enumerate(rooms):
        for seat in (0, 1):
            path = f"/v1/rooms/{room['room_id']}/seats/{seat}"
            assert cluster.retry_api("kick", "POST", f"{path}/kick")[0] == 200, "a kick failed"
            tokens[room_index, seat] = cluster.retry_api("backfill", "POST", f"{path}/tokens", {"backfill": True})[1][
                "token"
            ]
    time.sleep(1)
    cluster.kill_servers([3])
    session_ids = [
        clients.start_session(room_index, token, [seat], generation=1) for (room_index, seat), token in tokens.items()
    ]
    time.sleep(5)
    restart_without_leader(cluster, has_old_disk="--control" not in sys.argv)
    time.sleep(3)
    cluster.start_server(1)
    states = collections.Counter(
        clients.wait_for_state(session_id, 70 if session_id == session_ids[0] else 2) for session_id in session_ids
    )
    for room_index, room in enumerate(rooms):
        record_replay(cluster, clients, room_index, room)
    print(
        "new players:",
        dict(states),
        "framelog_lost_rooms_total:",
        [cluster.get_metric(server_id, "framelog_lost_rooms_total") for server_id in cluster.server_ids],
    )
    clients.stop_process()
    changed_counts = []
    for room in check.Record(RECORD_DIRECTORY).rooms.values():
        replay_frames = {frame: text for frame, text, _ in room.replay["confirmations"]}
        assert all(len(session["confirmations"]) > 300 for session in room.sessions if session["generation"]), (
            "a new player did not play"
        )
        changed_counts.append(
            len(
                {
                    frame
                    for session in room.sessions
                    for frame, text, _ in session["confirmations"]
                    if replay_frames.get(frame) != text
                }
            )
        )
    print("frames that a player had confirmed and that have other inputs in the replay, by room:", changed_counts)
    print(f"{sum(map(bool, changed_counts))} of {ROOM_COUNT} rooms lost confirmed frames, {sum(changed_counts)} in all")
    return int(any(changed_counts))


run_main(main)
