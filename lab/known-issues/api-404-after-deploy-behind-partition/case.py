"""A zone is drained for a deploy, and starts again behind a partition. The others deny the rooms that it creates."""

from __future__ import annotations
from collections import Counter
import signal
import time
from harness import (
    IS_CONTROL,
    ThreadPoolExecutor,
    format_reply,
    isolate_servers,
    print_event,
    run_case,
    start_cluster,
    wait_until_ready,
)


def has_bug() -> bool:
    servers = start_cluster(6)
    zone_servers = [servers[2], servers[5]]
    for server in zone_servers:
        server.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    print_event("exit statuses:", [server.process.wait(60) for server in zone_servers])
    isolate_servers(zone_servers)
    for server in zone_servers:
        server.start_process()
    wait_until_ready(zone_servers)
    print_event("the zone's servers are ready")
    replies = [zone_servers[0].create_room() for _ in range(20)]
    room_ids = [body["room_id"] for status, body in replies if status == 201]
    print_event("creations in the zone:", dict(Counter(map(format_reply, replies))))
    time.sleep(15)
    with ThreadPoolExecutor(20) as pool:
        inner_replies, outer_replies = (
            Counter(pool.map(lambda room_id: format_reply(server.call_api(f"/v1/rooms/{room_id}")), room_ids))
            for server in (zone_servers[0], servers[0])
        )
    print(
        f"inspections in the zone: {dict(inner_replies)}; on server 1: {dict(outer_replies)}; listing on server 1: {servers[0].call_api('/v1/rooms')}"
    )
    return outer_replies["404 room_not_found"] > 0


run_case(has_bug)
