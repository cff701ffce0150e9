"""Servers 1 and 2 are too low on space to archive. Server 3's tombstone makes them delete their logs. Then its disk is lost."""

from __future__ import annotations
from collections import Counter
import os
import shutil
import subprocess
import time
from harness import IS_CONTROL, Server, WORK_DIRECTORY, format_reply, print_event, run_case, start_cluster, wait_until
from concurrent.futures import ThreadPoolExecutor


def count_replies(server: Server, room_ids: list, resource: str) -> dict:
    with ThreadPoolExecutor(20) as pool:
        return dict(
            Counter(
                pool.map(lambda room_id: format_reply(server.call_api(f"/v1/rooms/{room_id}/{resource}")), room_ids)
            )
        )


def has_bug() -> bool:
    small_directories = [f"{WORK_DIRECTORY}/data/{server_id}" for server_id in (1, 2)]
    for directory in small_directories:
        os.mkdir(directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
    servers = start_cluster(3)
    room_ids = [
        servers[0].create_room(f"match-{index}", join_timeout_ms=1, frame_limit=360)[1]["room_id"]
        for index in range(20)
    ]
    for directory in small_directories:
        # 7% stays free: the server writes its WAL, and nothing else.
        usage = shutil.disk_usage(directory)
        subprocess.run(
            ["fallocate", "--length", str(usage.free - usage.total * 7 // 100), f"{directory}/filler"], check=True
        )
    wait_until(
        lambda: count_replies(servers[0], room_ids, "replay") == {"200": len(room_ids)}, 30, "all rooms have a replay"
    )
    print_event("all rooms have ended, and their results and replays were served")

    # Server 3 has archived the rooms, and replaces their replicas by tombstones 60 s after the end.
    time.sleep(30 if IS_CONTROL else 70)
    print_event(
        "ended replicas on each server:",
        [node["load"]["ended_room_count"] for node in servers[0].call_api("/v1/status")[1]["nodes"]],
    )
    servers[2].kill_process()
    servers[2].wipe_disk()
    for directory in small_directories:
        os.remove(f"{directory}/filler")
    servers[2].start_process()
    time.sleep(20)
    print_event(
        "20 s after the loss of disk 3, with free space everywhere: results",
        count_replies(servers[0], room_ids, "result"),
        "replays",
        count_replies(servers[0], room_ids, "replay"),
        "/readyz",
        [server.call_api("/readyz")[0] for server in servers],
    )
    for server in servers[:2]:
        server.kill_process()
        server.start_process()
        time.sleep(5)
    results, replays = (count_replies(servers[0], room_ids, resource) for resource in ("result", "replay"))
    print(f"after a restart of servers 1 and 2 with their disks: results {results}; replays {replays}")
    return replays != {"200": len(room_ids)}


run_case(has_bug)
