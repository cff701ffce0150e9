"""Seat 0 uses sparse saving and checkpoints. It is killed and relaunched while the room awaits seat 2's last checksum."""

from __future__ import annotations
import sys
import time
import signal
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, WORK_DIRECTORY, play_replay, read_report, start_game

RUN_COUNT, FRAME_LIMIT = 3, 205
server = start_cluster(SERVER_BINARY)[0]
wrong_count = 0
for _ in range(RUN_COUNT):
    room = server.create_room(seat_count=3, frame_limit=FRAME_LIMIT)
    room_path = f"/v1/rooms/{room['room_id']}"

    def wait_for_frame(frame_count: int, timeout_s: float = 20) -> None:
        deadline_s = time.time() + timeout_s
        while server.call_api(room_path)[1]["frame_count"] < frame_count:
            assert time.time() < deadline_s, f"frame_count={frame_count} was not reached within timeout_s={timeout_s}"
            time.sleep(0.02)

    player = {
        "token": room["tokens"][0],
        "checkpoint": f"{WORK_DIRECTORY}/{room['room_id']}",
        "save_interval": 1 if IS_CONTROL else 10,
    }
    games = [start_game(**player), *(start_game(token=token) for token in room["tokens"][1:])]
    wait_for_frame(FRAME_LIMIT - 15)
    games[2].send_signal(signal.SIGSTOP)
    wait_for_frame(FRAME_LIMIT)
    time.sleep(0.1)
    games[0].kill()
    games[0].wait()
    games[0] = start_game(**player)
    time.sleep(0.5)
    games[2].send_signal(signal.SIGCONT)
    reports, replay = list(map(read_report, games)), play_replay(server, room)
    result = server.call_api(f"{room_path}/result")[1]
    print(
        f"replay: {replay['step_count']} steps, hash {replay['hash']}; seat 0: {reports[0]['state']}, "
        f"{reports[0]['step_count']} steps, hash {reports[0]['hash']}; result: {result['checksum_agreement']}, "
        f"differing_seats {result['differing_seats']}"
    )
    assert all(report["hash"] == replay["hash"] for report in reports[1:])
    wrong_count += reports[0]["hash"] != replay["hash"] or result["checksum_agreement"] == "disagreed"
print(f"{wrong_count} of {RUN_COUNT} relaunched games ended in another state than the replay")
sys.exit(1 if wrong_count else 0)
