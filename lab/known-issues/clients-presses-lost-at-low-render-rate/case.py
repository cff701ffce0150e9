"""Seat 0 renders slowly at a steady rate, on a link without loss, and presses a button 20 times."""

import sys
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, read_report, start_game, start_proxy

PRESS_COUNT = 20
start_proxy(rtt_ms=60)
server = start_cluster(SERVER_BINARY, has_proxy=True)[0]
matches = []
for render_hz in (1, 2, 2):
    render_hz, room = 30 if IS_CONTROL else render_hz, server.create_room(frame_limit=2700)
    start_game(token=room["tokens"][1])
    game = start_game(token=room["tokens"][0], render_hz=render_hz, press_count=PRESS_COUNT, first_press_s=20)
    matches.append((render_hz, game))
lost_count = 0
for render_hz, game in matches:
    report = read_report(game)
    assert report["state"] == "Ended" and report["press_count"] == PRESS_COUNT, report
    print(
        f"render_hz={render_hz}: {report['confirmed_press_count']} of "
        f"{PRESS_COUNT} presses confirmed; {report['input_count']} frames have the seat's input, {report['missed_count']} a marker"
    )
    lost_count += PRESS_COUNT - report["confirmed_press_count"]
print(f"{lost_count} presses are in no confirmed frame")
sys.exit(1 if lost_count else 0)
