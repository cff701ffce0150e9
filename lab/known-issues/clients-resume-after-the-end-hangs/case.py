"""A game stores a checkpoint on every rendered frame, plays until the backend ends the room, and is launched again."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, WORK_DIRECTORY, add_input_rule, read_report, remove_input_rules, start_game

ROOM_COUNT, PAUSE_TIMEOUT_MS, TIMEOUT_MS = 5, 5000, 30000
server = start_cluster(SERVER_BINARY)[0]
rooms = [server.create_room() for _ in range(ROOM_COUNT)]
players = [
    {"token": token, "checkpoint": f"{WORK_DIRECTORY}/{room['room_id']}-{seat}", "pause_timeout_ms": PAUSE_TIMEOUT_MS}
    for room in rooms
    for seat, token in enumerate(room["tokens"])
]
games = [start_game(**player) for player in players]
time.sleep(3)
for player in players:
    shutil.copy(player["checkpoint"], player["checkpoint"] + ".earlier")
# The players' downlink is out while the room waits 1.5 s for the last checksums, and ends.
add_input_rule("udp sport 7700 drop")
with ThreadPoolExecutor(ROOM_COUNT) as pool:
    assert set(pool.map(lambda room: server.call_api(f"/v1/rooms/{room['room_id']}/end", {})[0], rooms)) == {200}
remove_input_rules()
assert all(read_report(game)["state"] == "Ended" for game in games)
if IS_CONTROL:
    for player in players:
        shutil.copy(player["checkpoint"] + ".earlier", player["checkpoint"])
time.sleep(1)
reports = list(map(read_report, [start_game(**player, timeout_ms=TIMEOUT_MS) for player in players]))
for index, report in enumerate(reports):
    print(f"seat {index % 2}: {report['state']} after {report['elapsed_ms']} ms, events {report['events']}")
hung_count = sum(report["elapsed_ms"] >= TIMEOUT_MS for report in reports)
print(
    f"{hung_count} of {len(reports)} resumed sessions were open after {TIMEOUT_MS} ms, with pause_timeout_ms={PAUSE_TIMEOUT_MS}"
)
sys.exit(1 if hung_count else 0)
