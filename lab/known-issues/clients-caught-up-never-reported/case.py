"""Seat 0 is relaunched in a room with snapshots, and plays for 10 s. Seat 1 records the seat events."""

import sys
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, read_report, start_game, start_proxy

start_proxy(rtt_ms=150)
server = start_cluster(SERVER_BINARY, has_proxy=True)[0]
windows_frames = (30, 30, 30) if IS_CONTROL else (0, 4, 8)
rooms = [server.create_room(features=["snapshots"], frame_limit=780) for _ in windows_frames]
players = [
    {"token": room["tokens"][0], "window_frames": window_frames, "snapshot_bytes": 1000}
    for room, window_frames in zip(rooms, windows_frames)
]
roommates = [start_game(token=room["tokens"][1], snapshot_bytes=1000, logs_all_events=1) for room in rooms]
for game in [start_game(**player, timeout_ms=4000) for player in players]:
    game.wait()
missing_count = 0
for player, game, roommate in zip(players, [start_game(**player) for player in players], roommates):
    report = read_report(game)
    changes = [event.split()[-2] for event in read_report(roommate)["events"] if "seat: 0" in event]
    assert report["state"] == "Ended" and report["input_count"] > 400 and "CatchingUp" in changes, (report, changes)
    print(
        f"window_frames={player['window_frames']}: {report['input_count']} inputs confirmed; the roommate saw {changes}"
    )
    missing_count += "CaughtUp" not in changes
print(f"{missing_count} of {len(players)} relaunched players stayed CatchingUp until the match ended")
sys.exit(1 if missing_count else 0)
