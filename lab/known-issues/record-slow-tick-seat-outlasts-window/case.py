"""In 1 Hz rooms a player's link is down for 22.5 s, and the leader is killed 2.4 s into that absence. The control kills no server."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request

ROOM_COUNT, ABSENCE_S, KILL_OFFSET_S = 10, 22.5, 2.4


def main() -> int:
    cluster, clients, rooms = Cluster(3), Clients(), {}
    for room_index in range(ROOM_COUNT):
        _, room = cluster.retry_api(
            "create", "POST", "/v1/rooms", {"seat_count": 2, "tick_hz": 1, "input_bytes": 8, "preferred_server_id": 1}
        )
        rooms[room["room_id"]] = [
            clients.start_session(room_index, token, [seat]) for seat, token in enumerate(room["tokens"])
        ][0]
        time.sleep(0.1)
    time.sleep(4)
    assert all(send_request(1, "GET", f"/v1/rooms/{room_id}")[1]["leader"]["server_id"] == 1 for room_id in rooms), (
        "server 1 does not lead all rooms"
    )
    for room_index, session_id in enumerate(rooms.values()):
        clients.block_link(session_id, room_index, ABSENCE_S)
    time.sleep(KILL_OFFSET_S)
    cluster.kill_servers([] if "--control" in sys.argv else [1])
    time.sleep(ABSENCE_S + 2)
    states = collections.Counter(clients.wait_for_state(session_id, 0) or "Playing" for session_id in rooms.values())
    print(dict(states), "seats:", [send_request(2, "GET", f"/v1/rooms/{room_id}")[1]["seats"][0] for room_id in rooms])
    clients.stop_process()
    print(f"{states['Playing']} of {ROOM_COUNT} players got their seats back after {ABSENCE_S} s")
    return int(states["Playing"] > 0)


run_main(main)
