"""Players reach only server 3, which reaches server 2 but not the leader, server 1. The control keeps the link between 1 and 3."""

from __future__ import annotations
from typing import Any
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request, wait_until

ROOM_COUNT, FAULT_DURATION_S = 6, 26


def main() -> int:
    cluster, clients, rooms = Cluster(3), Clients(), []
    body = {"seat_count": 2, "tick_hz": 60, "input_bytes": 8, "preferred_server_id": 1}
    for room_index in range(ROOM_COUNT):
        _, room = cluster.retry_api("create", "POST", "/v1/rooms", body)
        rooms.append(
            (
                room["room_id"],
                [clients.start_session(room_index, token, [seat]) for seat, token in enumerate(room["tokens"])],
            )
        )

    def get_views() -> Any:
        return [send_request(2, "GET", f"/v1/rooms/{room_id}")[1] for room_id, _ in rooms]

    assert wait_until(
        lambda: all(view["frame_count"] > 120 and view["leader"]["server_id"] == 1 for view in get_views()), 15
    ), "server 1 does not lead all rooms"
    if "--control" not in sys.argv:
        cluster.block_links([(1, 3), (3, 1)])
    time.sleep(5)
    print("leaders before the players' fault:", [view["leader"]["server_id"] for view in get_views()])
    # In the even rooms both players lose the two servers, and in the odd rooms only seat 0.
    affected_ids = [
        (room_index, session_id)
        for room_index, (_, session_ids) in enumerate(rooms)
        for session_id in session_ids[: 2 - room_index % 2]
    ]
    for room_index, session_id in affected_ids:
        clients.block_link(session_id, room_index, FAULT_DURATION_S, server_ids=[1, 2])
    time.sleep(FAULT_DURATION_S + 2)
    for view in get_views():
        print(
            view["state"],
            view["seats"],
            (view["result"] or {}).get("end_reason"),
            "leader",
            (view["leader"] or {}).get("server_id"),
        )
    states = collections.Counter(clients.wait_for_state(session_id, 0) or "Playing" for _, session_id in affected_ids)
    clients.stop_process()
    print(dict(states))
    print(
        f"{len(affected_ids) - states['Playing']} of {len(affected_ids)} players who reached server 3 throughout lost their seats"
    )
    return int(states["Playing"] < len(affected_ids))


run_main(main)
