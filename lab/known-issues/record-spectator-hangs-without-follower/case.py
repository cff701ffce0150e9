"""Server 3 is down, and a new spectator with snapshots enabled does not reach server 2, so only the leader answers it.
The control does not enable snapshots in the spectator."""

from __future__ import annotations
import sys
import time

import check
from harness import RECORD_DIRECTORY, Clients, Cluster, run_main, send_request

ROOM_COUNT, WATCH_DURATION_S = 8, 70 if "--control" not in sys.argv else 10


def main() -> int:
    cluster, clients, tokens = Cluster(3), Clients(), {}
    body = {"seat_count": 2, "tick_hz": 60, "input_bytes": 8, "features": ["snapshots"], "preferred_server_id": 1}
    for room_index in range(ROOM_COUNT):
        _, room = cluster.retry_api("create", "POST", "/v1/rooms", body)
        for seat, token in enumerate(room["tokens"]):
            clients.start_session(room_index, token, [seat], snapshot_bytes=2000)
        tokens[room["room_id"]] = cluster.retry_api(
            "spectator_token", "POST", f"/v1/rooms/{room['room_id']}/spectator-tokens"
        )[1]["token"]
    time.sleep(6)
    cluster.kill_servers([3])
    cluster.block_links([(0, 2), (2, 0)])
    time.sleep(2)
    assert all(send_request(1, "GET", f"/v1/rooms/{room_id}")[1]["leader"]["server_id"] == 1 for room_id in tokens), (
        "server 1 does not lead all rooms"
    )
    spectator_ids = [
        clients.start_session(room_index, token, [], snapshot_bytes=0 if "--control" in sys.argv else 2000)
        for room_index, token in enumerate(tokens.values())
    ]
    time.sleep(WATCH_DURATION_S)
    print(
        "frames of the rooms:", [send_request(1, "GET", f"/v1/rooms/{room_id}")[1]["frame_count"] for room_id in tokens]
    )
    clients.stop_process()
    record = check.Record(RECORD_DIRECTORY)
    spectators = [record.sessions[spectator_id] for spectator_id in spectator_ids]
    print(
        "spectators' frames and states:",
        [(len(spectator["confirmations"]), spectator["state"]) for spectator in spectators],
    )
    hung_count = sum(not spectator["confirmations"] for spectator in spectators)
    print(f"{hung_count} of {ROOM_COUNT} spectators had no frame after {WATCH_DURATION_S} s")
    return int(hung_count > 0)


run_main(main)
