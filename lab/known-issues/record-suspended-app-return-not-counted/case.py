"""An app is suspended for 15 s, runs for 150 ms, and is suspended for 10 s more. The servers restart one by one in the first suspension.
The control restarts no server. With --offline, the app runs throughout and its link is down instead."""

from __future__ import annotations
import collections
import sys
import time

import check
from harness import RECORD_DIRECTORY, Clients, Cluster, get_now_us, run_main

ROOM_COUNT, FIRST_ABSENCE_US, RETURN_US, SECOND_ABSENCE_US = 10, 15_000_000, 150_000, 10_000_000


def main() -> int:
    cluster, clients, session_ids = Cluster(3), Clients(), []
    for room_index in range(ROOM_COUNT):
        _, room = cluster.retry_api("create", "POST", "/v1/rooms", {"seat_count": 2, "tick_hz": 60, "input_bytes": 8})
        clients.start_session(room_index, room["tokens"][1], [1])
        session_ids.append(clients.start_session(room_index, room["tokens"][0], [0], delay_us=80_000))
    time.sleep(3)
    start_us = get_now_us() + 100_000
    return_us = start_us + FIRST_ABSENCE_US
    for room_index, session_id in enumerate(session_ids):
        for at_us, duration_us in ((start_us, FIRST_ABSENCE_US), (return_us + RETURN_US, SECOND_ABSENCE_US)):
            if "--offline" in sys.argv:
                clients.block_link(session_id, room_index, duration_us / 1e6, at_us=at_us)
            else:
                clients.send_operation(session_id, room_index, "suspend", at_us=at_us, duration_us=duration_us)
    for server_id in cluster.server_ids if "--control" not in sys.argv else []:
        time.sleep(2)
        cluster.kill_servers([server_id])
        cluster.start_server(server_id)
        assert cluster.wait_until_settled(10), f"server {server_id} did not become ready"
    assert get_now_us() < return_us - 1e6, "the restarts outlasted the first absence"
    time.sleep((return_us + SECOND_ABSENCE_US + 3e6 - get_now_us()) / 1e6)
    states = collections.Counter(clients.wait_for_state(session_id, 0) or "Playing" for session_id in session_ids)
    clients.stop_process()
    record = check.Record(RECORD_DIRECTORY)
    reached_counts = [
        sum(
            check.has_overlap(intervals, return_us, return_us + 1e6)
            for intervals in record.sessions[session_id]["send_intervals"].values()
        )
        for session_id in session_ids
    ]
    assert all(reached_counts), "a player sent nothing at its return"
    print(f"replicas that each player's return reached: {reached_counts}; states: {dict(states)}")
    print(f"{ROOM_COUNT - states['Playing']} of {ROOM_COUNT} players lost their seats after absences of 15 s and 10 s")
    return int(states["Playing"] < ROOM_COUNT)


run_main(main)
