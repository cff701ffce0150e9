"""Two Bevy games play one match. Seat 0's process has played another match before."""

import os
import subprocess
import sys
from cluster import start_cluster, start_process
from games import IS_CONTROL, SERVER_BINARY

RUN_COUNT = 3
server = start_cluster(SERVER_BINARY)[0]
differing_count = 0
for _ in range(RUN_COUNT):
    earlier_tokens = [] if IS_CONTROL else server.create_room(seat_count=1, frame_limit=60)["tokens"]
    room = server.create_room(frame_limit=180)
    games = [
        start_process(os.environ["GAME_BINARY"], *tokens, stdout=subprocess.PIPE)
        for tokens in (earlier_tokens + room["tokens"][:1], room["tokens"][1:])
    ]
    states = [game.communicate(timeout=60)[0].splitlines()[-1] for game in games]
    assert all(state.startswith("Ended") for state in states), states
    print(states, server.call_api(f"/v1/rooms/{room['room_id']}/result")[1]["checksum_agreement"])
    differing_count += states[0] != states[1]
print(f"{differing_count} of {RUN_COUNT} matches ended in different states")
sys.exit(1 if differing_count else 0)
