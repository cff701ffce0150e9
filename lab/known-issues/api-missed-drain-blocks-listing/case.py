"""Server 1 is cut off while server 5 drains and exits with 0. Afterwards no server can list rooms."""

from __future__ import annotations
from collections import Counter
import os
import time
from harness import (
    FeedReader,
    IS_CONTROL,
    create_ended_rooms,
    format_reply,
    get_option,
    isolate_servers,
    print_event,
    restore_network,
    run_case,
    start_cluster,
    wait_until_ready,
)


def has_bug() -> bool:
    servers = start_cluster(5, threads=get_option("--threads", 1))
    staying_servers, removed_server = servers[:4], servers[4]
    create_ended_rooms(servers, 100)
    time.sleep(2)
    if IS_CONTROL:
        # The same drain and the same partition, one after the other.
        print_event("exit status of the drain:", removed_server.drain_process())
        time.sleep(1)
    isolate_servers(servers[:1])
    cut_s = time.time()
    if not IS_CONTROL:
        exit_status = removed_server.drain_process()
        print_event("exit status of the drain:", exit_status)
        if exit_status != 0:
            raise RuntimeError(f"the drain exited with {exit_status}")
    time.sleep(get_option("--partition-s", 5.0))
    restore_network()
    print_event(f"the partition has ended after {time.time() - cut_s:.1f} s")
    wait_until_ready(staying_servers)
    wait_s = get_option("--wait-s", 60)
    time.sleep(wait_s)
    listings = Counter(format_reply(server.call_api("/v1/rooms")) for server in staying_servers)
    complete_count = sum(FeedReader().read_page(server)["is_complete"] for server in staying_servers)
    unknown_rooms = Counter(
        format_reply(servers[index % 4].call_api(f"/v1/rooms/{os.urandom(8).hex()}")) for index in range(20)
    )
    print(
        f"{wait_s} s later: listings {dict(listings)}; complete feeds {complete_count} of 4; unknown rooms {dict(unknown_rooms)}"
    )
    return listings["200"] == 0


run_case(has_bug)
