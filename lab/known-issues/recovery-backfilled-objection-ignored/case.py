"""Seat 0 of each duel is vacant when server 3 dies. A backfilled player takes it and plays for 4 s, and the roommate leaves. Then all
servers restart: 1 with an empty disk, 2 with an old one and 3 with its own. In the control the original player keeps seat 0."""

from __future__ import annotations
import collections
import sys
import time

import check
from harness import RECORD_DIRECTORY, Clients, Cluster, run_main
from old_disk import back_up_stopped_server, create_room, get_view, record_replay

ROOM_COUNT = 4


def main() -> int:
    cluster, clients, is_control = Cluster(3), Clients(), "--control" in sys.argv
    rooms = [
        create_room(cluster, room_index, features=["backfill"], reconnect_window_ms=5000)
        for room_index in range(ROOM_COUNT)
    ]
    objector_ids, roommate_ids = (
        [clients.start_session(room_index, room["tokens"][seat], [seat]) for room_index, room in enumerate(rooms)]
        for seat in (0, 1)
    )
    time.sleep(1)
    back_up_stopped_server(cluster)
    seat_paths = [] if is_control else [f"/v1/rooms/{room['room_id']}/seats/0" for room in rooms]
    for path in seat_paths:
        assert cluster.retry_api("kick", "POST", f"{path}/kick")[0] == 200, "a kick failed"
    time.sleep(1)
    cluster.kill_servers([3])
    for room_index, path in enumerate(seat_paths):
        token = cluster.retry_api("backfill", "POST", f"{path}/tokens", {"backfill": True})[1]["token"]
        objector_ids[room_index] = clients.start_session(room_index, token, [0], generation=1)
    time.sleep(3)
    for room_index, session_id in enumerate(roommate_ids):
        clients.send_operation(session_id, room_index, "leave")
    time.sleep(1)
    cluster.kill_servers([1, 2])
    cluster.replace_disk(1, False)
    cluster.replace_disk(2, True)
    for server_id in cluster.server_ids:
        cluster.start_server(server_id)
    time.sleep(12)
    lost_count = sum(cluster.get_metric(server_id, "framelog_lost_rooms_total") for server_id in cluster.server_ids)
    results = [get_view(3, room).get("result") for room in rooms]
    for room_index, room in enumerate(rooms):
        if results[room_index]:
            record_replay(cluster, clients, room_index, room)
    clients.stop_process()
    print("players of seat 0:", dict(collections.Counter(clients.states[session_id] for session_id in objector_ids)))
    changed_count = 0
    for room in check.Record(RECORD_DIRECTORY).rooms.values():
        replay_frames = {frame: text for frame, text, _ in room.replay["confirmations"]} if room.replay else None
        changed_frames = {
            frame
            for session in room.sessions
            for frame, text, _ in session["confirmations"]
            if replay_frames and replay_frames.get(frame) != text
        }
        print(
            f"end_reason: {(results[room.index] or {}).get('end_reason')}; confirmed frames with other inputs in the replay: {len(changed_frames)}"
        )
        changed_count += bool(changed_frames)
    print(
        f"{changed_count} of {ROOM_COUNT} rooms serve another history despite an objection; framelog_lost_rooms_total is {lost_count:.0f}"
    )
    return int(changed_count > 0 or lost_count < ROOM_COUNT)


run_main(main)
