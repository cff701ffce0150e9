"""Three servers are low on disk space, and three more are added. After a power loss, the first three deny the rooms of the others."""

from __future__ import annotations
from collections import Counter
import os
import shutil
import subprocess
import time
from harness import (
    FeedReader,
    IS_CONTROL,
    Server,
    WORK_DIRECTORY,
    create_ended_rooms,
    format_reply,
    print_event,
    run_case,
    start_cluster,
    wait_until_ready,
)
from concurrent.futures import ThreadPoolExecutor


def has_bug() -> bool:
    small_directories = [f"{WORK_DIRECTORY}/data/{server_id}" for server_id in (1, 2, 3)]
    for directory in small_directories:
        os.mkdir(directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory], check=True)
    old_servers = start_cluster(3)
    time.sleep(1)
    # Under 20% a server takes no new rooms, and under 10% it writes only its WAL.
    free_percent = 15 if IS_CONTROL else 7
    for directory in small_directories:
        usage = shutil.disk_usage(directory)
        subprocess.run(
            ["fallocate", "--length", str(usage.free - usage.total * free_percent // 100), f"{directory}/filler"],
            check=True,
        )
    time.sleep(3)
    new_servers = [Server(server_id) for server_id in (4, 5, 6)]
    wait_until_ready(old_servers + new_servers)
    time.sleep(3)
    room_ids = create_ended_rooms(old_servers, 20, key_prefix="match")
    time.sleep(5)

    for server in old_servers + new_servers:
        server.kill_process()
    for directory in small_directories:
        os.remove(f"{directory}/filler")
    for server in old_servers:
        server.start_process()
    time.sleep(3)

    def repeat_creation(index: int) -> str:
        reply = old_servers[0].create_room(f"match-{index}", join_timeout_ms=1, frame_limit=1)
        return (
            format_reply(reply)
            if reply[0] != 201
            else "same room"
            if reply[1]["room_id"] == room_ids[index]
            else "second room"
        )

    page = FeedReader().read_page(old_servers[0])
    print_event(
        f"listing: {format_reply(old_servers[0].call_api('/v1/rooms'))}; feed: {len(page['rooms'])} results, is_complete={page['is_complete']}"
    )
    with ThreadPoolExecutor(20) as pool:
        results = Counter(
            pool.map(lambda room_id: format_reply(old_servers[0].call_api(f"/v1/rooms/{room_id}/result")), room_ids)
        )
        creations = Counter(pool.map(repeat_creation, range(len(room_ids))))
    print(f"while servers 4 to 6 are down: results {dict(results)}; repeated keys {dict(creations)}")
    return results["404 room_not_found"] > 0 or creations["second room"] > 0


run_case(has_bug)
