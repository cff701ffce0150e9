"""While server 3 is down, the backend kicks a room's last player, whose link is down for 3 s. Then servers 1 and 2 die, server 2
returns with an old disk and server 3 with its own, and server 1 returns after the match. The control keeps the disk of server 2."""

from __future__ import annotations
from typing import Any
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request
from old_disk import back_up_stopped_server, create_room, restart_without_leader

ROOM_COUNT = 6


def main() -> int:
    cluster, clients, session_ids = Cluster(3), Clients(), []
    rooms = [create_room(cluster, room_index, features=["outcomes"]) for room_index in range(ROOM_COUNT)]
    for room_index, room in enumerate(rooms):
        session_ids.append(
            [
                clients.start_session(room_index, token, [seat], outcome=[480, f"seat-{seat}-wins"])
                for seat, token in enumerate(room["tokens"])
            ]
        )
    time.sleep(1)
    back_up_stopped_server(cluster)
    for room_index, (_, leaving_id) in enumerate(session_ids):
        clients.send_operation(leaving_id, room_index, "leave")
    time.sleep(1)
    for room_index, (session_id, _) in enumerate(session_ids):
        clients.block_link(session_id, room_index, 3)
    time.sleep(0.2)
    cluster.kill_servers([3])
    for room in rooms:
        status, view = cluster.retry_api("kick", "POST", f"/v1/rooms/{room['room_id']}/seats/0/kick")
        assert (status, view["seats"]) == (200, ["kicked", "left"]), f"a kick got {status}"
    time.sleep(0.5)
    restart_without_leader(cluster, has_old_disk="--control" not in sys.argv)
    states = collections.Counter(clients.wait_for_state(session_id, 20) for session_id, _ in session_ids)
    print("kicked players:", dict(states))
    cluster.start_server(1)
    assert cluster.wait_until_settled(40), "the cluster did not become ready"
    time.sleep(10)
    ambiguous_count = 0
    for room in rooms:
        responses = [
            send_request(server_id, "GET", f"/v1/rooms/{room['room_id']}/result")
            for server_id in cluster.server_ids * 5
        ]
        feed = send_request(1, "POST", "/v1/results/read", {"cursor": None})[1]["rooms"]

        def summarize(result: Any) -> Any:
            return (result["end_reason"], result["last_frame"], (result["outcome"] or {}).get("text"))

        served = collections.Counter(summarize(result) for status, result in responses if status == 200)
        in_feed = {summarize(view["result"]) for view in feed if view["room_id"] == room["room_id"]}
        print("GET result:", dict(served), "feed:", in_feed)
        ambiguous_count += len(set(served) | in_feed) > 1
    clients.stop_process()
    print(
        f"{states['Ended']} of {ROOM_COUNT} kicked players played on to the end; {ambiguous_count} rooms have two results 10 s after all servers are ready"
    )
    return int(states["Ended"] + ambiguous_count > 0)


run_main(main)
