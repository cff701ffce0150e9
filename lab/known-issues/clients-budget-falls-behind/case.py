"""Games with a 2 ms step and a 14 ms catch-up budget, the values of docs/internals/snapshots.md, render slowly."""

import sys
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, read_report, start_game

FRAME_LIMIT, MAX_LAG_FRAMES = 1800, 120
server = start_cluster(SERVER_BINARY)[0]
matches = []
for render_hz in (4, 5, 6):
    room = server.create_room(frame_limit=FRAME_LIMIT)
    start_game(token=room["tokens"][1])
    game = start_game(token=room["tokens"][0], render_hz=render_hz, step_us=2000, budget_us=0 if IS_CONTROL else 14000)
    matches.append((render_hz, room, game))
lagging_count = 0
for render_hz, room, game in matches:
    report, result = read_report(game), server.call_api(f"/v1/rooms/{room['room_id']}/result")[1]
    print(
        f"render_hz={render_hz}: up to {report['max_lag_frames']} received frames behind, {report['state']} after "
        f"{report['elapsed_ms']} ms of a 30 s match, result {result['checksum_agreement']}"
    )
    lagging_count += report["max_lag_frames"] > MAX_LAG_FRAMES
print(f"{lagging_count} of {len(matches)} games fell more than {MAX_LAG_FRAMES} frames behind")
sys.exit(1 if lagging_count else 0)
