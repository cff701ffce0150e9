"""Seat 0 has the least documented pause_timeout_ms, and is suspended for 1.2 s in a healthy room."""

import signal
import sys
import time
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, read_report, start_game

ROOM_COUNT = 5
server = start_cluster(SERVER_BINARY)[0]
rooms = [server.create_room(frame_limit=420) for _ in range(ROOM_COUNT)]
roommates = [start_game(token=room["tokens"][1], pause_timeout_ms=1000) for room in rooms]
games = [start_game(token=room["tokens"][0], pause_timeout_ms=1000) for room in rooms]
time.sleep(2)
for signal_number in () if IS_CONTROL else (signal.SIGSTOP, signal.SIGCONT):
    for game in games:
        game.send_signal(signal_number)
    time.sleep(1.2)
reports = list(map(read_report, games))
assert all(read_report(game)["state"] == "Ended" for game in roommates), "a room made no progress for 1 s"
for report in reports:
    print(f"{report['state']} at frame {report['step_count']}")
failed_count = sum(report["state"] != "Ended" for report in reports)
print(f"{failed_count} of {ROOM_COUNT} sessions failed in a room that never paused")
sys.exit(1 if failed_count else 0)
