"""A rolling restart lowers `retention-s`. The restarted server downloads and deletes the older records without end."""

from __future__ import annotations
import os
import time
from harness import (
    IS_CONTROL,
    create_ended_rooms,
    get_option,
    print_event,
    run_case,
    start_distant_cluster,
    wait_until_ready,
)


def has_bug() -> bool:
    servers = start_distant_cluster(3, get_option("--round-trip-ms", 60))
    room_ids = create_ended_rooms(servers, get_option("--rooms", 5000), thread_count=150)
    time.sleep(63)
    print_event("exit status of server 1's drain:", servers[0].drain_process())
    servers[0].start_process(retention_s=3600 if IS_CONTROL else 60)
    start_s, is_ready = time.time(), True
    try:
        wait_until_ready(servers, timeout_s=60)
    except TimeoutError:
        is_ready = False
    directory = servers[0].options["data_directory"] + "/replays/0"
    pack_ids = [int(name.split(".")[0]) for name in os.listdir(directory) if name.endswith(".pack")]
    print(
        f"{time.time() - start_s:.1f} s after its start, with {len(room_ids)} results: server 1 is_ready={is_ready}; its newest pack has id {max(pack_ids, default=None)}"
    )
    return not is_ready


run_case(has_bug)
