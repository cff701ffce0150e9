"""Two sessions on one token start 2 s apart, the older one on a slower link, while two servers are paused. The control pauses no server."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main

ROOM_COUNT = 20


def main() -> int:
    cluster, clients, tokens = Cluster(3), Clients(), []
    for room_index in range(ROOM_COUNT):
        _, room = cluster.retry_api("create", "POST", "/v1/rooms", {"seat_count": 2, "tick_hz": 60, "input_bytes": 8})
        clients.start_session(room_index, room["tokens"][1], [1])
        tokens.append(room["tokens"][0])
    time.sleep(1)
    paused_ids = [] if "--control" in sys.argv else [2, 3]
    for server_id in paused_ids:
        cluster.pause_server(server_id)
    time.sleep(0.5)
    older_ids = [
        clients.start_session(room_index, token, [0], delay_us=40_000) for room_index, token in enumerate(tokens)
    ]
    time.sleep(2)
    newer_ids = [
        clients.start_session(room_index, token, [0], delay_us=5_000) for room_index, token in enumerate(tokens)
    ]
    time.sleep(0.5)
    for server_id in paused_ids:
        cluster.resume_server(server_id)
    time.sleep(4)
    states = collections.Counter(
        tuple(clients.wait_for_state(session_id, 0) or "Playing" for session_id in pair)
        for pair in zip(older_ids, newer_ids)
    )
    clients.stop_process()
    print("(older, newer):", dict(states))
    wrong_count = sum(count for (_, newer_state), count in states.items() if newer_state != "Playing")
    print(f"the newer session lost in {wrong_count} of {ROOM_COUNT} rooms")
    return int(wrong_count > 0)


run_main(main)
