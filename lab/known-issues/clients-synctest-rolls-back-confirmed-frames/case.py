"""Counts the AdvanceFrame requests for confirmed frames in a synctest, or with --control in a replay."""

import sys
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, play_replay, read_report, start_game
from cluster import WORK_DIRECTORY

source = "synctest"
if IS_CONTROL:
    server = start_cluster(SERVER_BINARY)[0]
    room = server.create_room(seat_count=1, frame_limit=60)
    read_report(start_game(token=room["tokens"][0]))
    play_replay(server, room)
    source = f"{WORK_DIRECTORY}/{room['room_id']}.replay"
report = read_report(start_game(check_finality=source))
assert report["confirmed_count"] > 0, report
print(
    f"{report['repeated_count']} AdvanceFrame requests were for one of the {report['confirmed_count']} frames confirmed before"
)
sys.exit(1 if report["repeated_count"] else 0)
