"""A copy outlives its origin, because its server was stopped for a while. A new reader then skips it."""

from __future__ import annotations
import time
from harness import (
    FeedReader,
    IS_CONTROL,
    Server,
    create_ended_rooms,
    print_event,
    run_case,
    start_cluster,
    wait_until,
    wait_until_ready,
)


def has_bug() -> bool:
    servers = start_cluster(3, retention_s=60)
    if not IS_CONTROL:
        # After any read of the feed, each result stores its position in the node's result log as its origin.
        FeedReader().read_until_complete(servers[0])
    room_ids = create_ended_rooms(servers, 300)
    end_s = time.time()
    servers.append(Server(4, zone="zone-2", retention_s=60))
    wait_until_ready(servers)
    print_event("server 4 replaces server 3, whose drain exits with", servers.pop(2).drain_process())
    wait_until(lambda: servers[2].get_metrics()["archived_rooms"] == len(room_ids), 25, "server 4 has all copies")
    print_event("server 4 stops for 20 s; its drain exits with", servers[2].drain_process())
    time.sleep(20)
    servers[2].start_process()
    wait_until_ready(servers)
    time.sleep(max(0, end_s + 63 - time.time()))
    reader = FeedReader(limit=100)
    reader.read_until_complete(servers[0], timeout_s=10)
    listed_count = len(servers[0].call_api("/v1/rooms?state=ended")[1]["rooms"])
    retained_ids = {room_id for room_id in room_ids if servers[0].call_api(f"/v1/rooms/{room_id}/result")[0] == 200}
    if not retained_ids:
        raise RuntimeError("no result is retained")
    missing_count = len(retained_ids - set(reader.rooms))
    print(
        f"retained results: {len(retained_ids)} (listed: {listed_count}); missing from the feed: {missing_count}; "
        f"is_complete: {reader.is_complete}; pages with has_gap: {reader.gap_count}"
    )
    return missing_count > 0


run_case(has_bug)
