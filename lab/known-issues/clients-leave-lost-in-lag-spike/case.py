"""Seat 0 calls `leave` 0.3 s into an uplink outage of 2 s, and calls `advance` until `is_closed`."""

import sys
import time
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, add_input_rule, read_report, remove_input_rules, start_game

ROOM_COUNT = 3
server = start_cluster(SERVER_BINARY)[0]
rooms = [server.create_room() for _ in range(ROOM_COUNT)]
for room in rooms:
    start_game(token=room["tokens"][1])
games = [start_game(token=room["tokens"][0], leave_ms=2300) for room in rooms]
time.sleep(2)
add_input_rule(f"udp dport 7700 {'accept' if IS_CONTROL else 'drop'}")
time.sleep(2)
remove_input_rules()
reports = list(map(read_report, games))
time.sleep(5)
open_count = 0
for room, report in zip(rooms, reports):
    assert report["state"] == "Left", report
    status = server.call_api(f"/v1/rooms/{room['room_id']}")[1]["seats"][0]
    rejoin = read_report(start_game(token=room["tokens"][0], timeout_ms=1000))
    print(
        f"closed as Left after {report['elapsed_ms']} ms; 5 s later the seat is {status}; a new session is {rejoin['state']}"
    )
    open_count += status != "left"
print(f"{open_count} of {ROOM_COUNT} seats were still open after leave and is_closed")
sys.exit(1 if open_count else 0)
