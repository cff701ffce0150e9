"""Server 3 is down and both players are offline for 25 s. The backend ends each match, and reads its result and replay. Then servers 1
and 2 die, server 2 returns with an old disk and server 3 with its own, and server 1 returns after the match. The control keeps the disk."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request, start_thread
from old_disk import back_up_stopped_server, create_room, restart_without_leader

ROOM_COUNT, OUTAGE_DURATION_S = 6, 25


def summarize_result(result: dict) -> tuple:
    return result["end_reason"], result["last_frame"], result["history_hash"]


def main() -> int:
    cluster, clients = Cluster(3), Clients()
    rooms = [create_room(cluster, room_index, features=["outcomes"]) for room_index in range(ROOM_COUNT)]
    paths = [f"/v1/rooms/{room['room_id']}" for room in rooms]
    sessions = [
        (clients.start_session(room_index, token, [seat], outcome=[600, "seat-0-wins"]), room_index)
        for room_index, room in enumerate(rooms)
        for seat, token in enumerate(room["tokens"])
    ]
    time.sleep(1)
    back_up_stopped_server(cluster)
    time.sleep(1)
    for session_id, room_index in sessions:
        clients.block_link(session_id, room_index, OUTAGE_DURATION_S)
    time.sleep(0.2)
    cluster.kill_servers([3])
    if "--expiry" not in sys.argv:
        for path in paths:
            start_thread(send_request, 1, "POST", f"{path}/end")
    time.sleep(23)
    first_responses = [send_request(1, "GET", f"{path}/result") for path in paths]
    assert all(status == 200 for status, _ in first_responses), f"a result request failed: {first_responses}"
    restart_without_leader(cluster, has_old_disk="--control" not in sys.argv)
    print("players:", dict(collections.Counter(clients.wait_for_state(session_id, 20) for session_id, _ in sessions)))
    cluster.start_server(1)
    assert cluster.wait_until_settled(40), "the cluster did not become ready"
    time.sleep(5)
    changed_count = 0
    for path, (_, first_result) in zip(paths, first_responses):
        responses = [send_request(server_id, "GET", f"{path}/result") for server_id in cluster.server_ids]
        later_results = [summarize_result(result) if status == 200 else status for status, result in responses]
        print("first:", summarize_result(first_result), "later, by server:", later_results)
        changed_count += set(later_results) != {summarize_result(first_result)}
    clients.stop_process()
    print(f"the served result changed in {changed_count} of {ROOM_COUNT} rooms")
    return int(changed_count > 0)


run_main(main)
