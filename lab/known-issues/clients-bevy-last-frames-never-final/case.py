"""Bevy games with sparse saving play a match to its frame limit."""

import os
import subprocess
import sys
from cluster import start_cluster, start_process
from games import IS_CONTROL, SERVER_BINARY

os.environ["SAVE_INTERVAL"] = "1" if IS_CONTROL else "8"
server = start_cluster(SERVER_BINARY)[0]
room = server.create_room(seat_count=3, frame_limit=180)
games = [start_process(os.environ["GAME_BINARY"], token, stdout=subprocess.PIPE) for token in room["tokens"]]
unconfirmed_count = 0
for game in games:
    counts, state = game.communicate(timeout=60)[0].splitlines()
    assert state.startswith("Ended"), state
    confirmed_frame, frame = map(int, counts.split())
    print(f"Ended with ConfirmedFrameCount={confirmed_frame} RollbackFrameCount={frame}")
    unconfirmed_count += confirmed_frame < frame
print(f"{unconfirmed_count} of {len(games)} ended games have frames that never became final")
sys.exit(1 if unconfirmed_count else 0)
