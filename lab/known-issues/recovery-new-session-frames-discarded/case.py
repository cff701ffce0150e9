"""Server 3 is down and both players are offline for 6 s. A second session of seat 0 plays for 4 s. Then servers 1 and 2 die, server 2
returns with an old disk and server 3 with its own, and server 1 returns 5 s later. The control keeps the disk of server 2."""

from __future__ import annotations
import collections
import sys
import time

import check
from harness import RECORD_DIRECTORY, Clients, Cluster, run_main, wait_until
from old_disk import back_up_stopped_server, create_room, get_view, record_replay, restart_without_leader

ROOM_COUNT = 6


def main() -> int:
    cluster, clients = Cluster(3), Clients()
    rooms = [create_room(cluster, room_index, frame_limit=900) for room_index in range(ROOM_COUNT)]
    sessions = [
        (clients.start_session(room_index, token, [seat]), room_index)
        for room_index, room in enumerate(rooms)
        for seat, token in enumerate(room["tokens"])
    ]
    time.sleep(1)
    back_up_stopped_server(cluster)
    time.sleep(1)
    for session_id, room_index in sessions:
        clients.block_link(session_id, room_index, 6)
    time.sleep(0.2)
    cluster.kill_servers([3])
    new_ids = [clients.start_session(room_index, room["tokens"][0], [0]) for room_index, room in enumerate(rooms)]
    time.sleep(4)
    restart_without_leader(cluster, has_old_disk="--control" not in sys.argv)
    time.sleep(5)
    cluster.start_server(1)
    assert wait_until(lambda: all(get_view(2, room).get("result") for room in rooms), 40), (
        "a room did not end within 40 s"
    )
    time.sleep(2)
    for room_index, room in enumerate(rooms):
        record_replay(cluster, clients, room_index, room)
    clients.stop_process()
    print(
        "older sessions of seat 0:",
        dict(collections.Counter(clients.states[session_id] for session_id, _ in sessions[::2])),
    )
    print("newer sessions of seat 0:", dict(collections.Counter(clients.states[session_id] for session_id in new_ids)))
    changed_counts = []
    for room in check.Record(RECORD_DIRECTORY).rooms.values():
        replay_frames = {frame: text for frame, text, _ in room.replay["confirmations"]}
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
    print(f"{sum(map(bool, changed_counts))} of {ROOM_COUNT} rooms lost confirmed frames, {sum(changed_counts)} in all")
    return int(any(changed_counts))


run_main(main)
