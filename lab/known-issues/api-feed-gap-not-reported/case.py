"""Results that ended before a node's first feed read expire unread without `has_gap`."""

from __future__ import annotations
import time
from harness import FeedReader, IS_CONTROL, create_ended_rooms, print_event, run_case, start_cluster


def has_bug() -> bool:
    servers = start_cluster(3, retention_s=60)
    if IS_CONTROL:
        # An unrelated reader's request makes each node build its result log before the rooms end.
        FeedReader().read_until_complete(servers[0])
    room_ids = create_ended_rooms(servers, 1500)
    time.sleep(2)  # Each follower archives the last rooms before the first read.
    reader = FeedReader()
    page = reader.read_page(servers[0])
    print_event(
        f"page 1: {len(page['rooms'])} of {len(room_ids)} results, has_more={page['has_more']}; the backend stops for 65 s"
    )
    time.sleep(65)
    reader.read_until_complete(servers[0])
    missing_count = len(set(room_ids) - set(reader.rooms))
    if missing_count == 0:
        raise RuntimeError("no result expired unread")
    print(
        f"results that expired unread: {missing_count}; pages with has_gap: {reader.gap_count}; is_complete: {reader.is_complete}"
    )
    return reader.gap_count == 0


run_case(has_bug)
