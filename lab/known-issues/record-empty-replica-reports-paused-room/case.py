"""In each round a server is paused. About 150 ms after a leader has begun to replace its replicas, it resumes and that leader is killed and
restarted. The control waits 5 s instead, so that the replacements finish."""

from __future__ import annotations
from typing import Any
import sys
import time

from harness import Cluster, run_main, send_request, start_thread, wait_until

ROOM_COUNT, ROUND_COUNT, OBSERVATION_S = 300, 16, 35


def main() -> int:
    cluster, room_ids = Cluster(4, zone_count=1, peer_delay_us=50_000), []
    body = {"seat_count": 2, "tick_hz": 10, "input_bytes": 8, "join_timeout_ms": 1, "reconnect_window_ms": 600_000}

    def get_paused_counts() -> Any:
        return [int(cluster.get_metric(server_id, "framelog_paused_rooms")) for server_id in cluster.server_ids]

    def create_room() -> Any:
        return room_ids.append(cluster.retry_api("create", "POST", "/v1/rooms", body)[1]["room_id"])

    for thread in [start_thread(create_room) for _ in range(ROOM_COUNT)]:
        thread.join()
    for round_index in range(ROUND_COUNT if "--control" not in sys.argv else 8):
        paused_id = 1 + round_index % 4

        def get_totals() -> Any:
            return {
                server_id: cluster.get_metric(server_id, "framelog_replica_replacements_total")
                for server_id in cluster.server_ids
                if server_id != paused_id
            }

        earlier_totals = get_totals()
        cluster.pause_server(paused_id)
        leader_ids = wait_until(
            lambda: [server_id for server_id, total in get_totals().items() if total > earlier_totals[server_id]],
            4,
            0.002,
        )
        time.sleep(5 if "--control" in sys.argv else [0.12, 0.15, 0.18][round_index % 3])
        cluster.resume_server(paused_id)
        for server_id in leader_ids[:1]:
            cluster.kill_servers([server_id])
            time.sleep(0.5)
            cluster.start_server(server_id)
        assert cluster.wait_until_settled(30), "the cluster did not become ready"
        if any(get_paused_counts()):
            break
    time.sleep(OBSERVATION_S)
    rooms = send_request(1, "GET", "/v1/rooms")[1]["rooms"]
    assert [room["state"] for room in rooms] == ["running"] * len(room_ids), "a room is not running"
    paused_counts = get_paused_counts()
    print(
        f"all {len(room_ids)} rooms run; framelog_paused_rooms by server, {OBSERVATION_S} s after all are ready: {paused_counts}"
    )
    return int(any(paused_counts))


run_main(main)
