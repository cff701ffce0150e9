"""All six servers get SIGTERM. The three that exit last start first, and make second rooms for the others' keys."""

from __future__ import annotations
from collections import Counter
import signal
import time
from harness import IS_CONTROL, create_ended_rooms, format_reply, print_event, run_case, start_cluster, wait_until_ready
from concurrent.futures import ThreadPoolExecutor


def has_bug() -> bool:
    servers = start_cluster(
        6, drain_timeout_s=3, seeds=",".join(f"127.0.0.{server_id}:7800" for server_id in range(1, 7))
    )
    time.sleep(3)  # The copysets form.
    room_ids = create_ended_rooms(servers, 200, key_prefix="match")
    # A live room keeps its three servers until the drain timeout. The others exit after 1 s, because no server stays.
    live_room_id = servers[0].create_room("live-match")[1]["room_id"]
    holder_ids = {replica["server_id"] for replica in servers[0].call_api(f"/v1/rooms/{live_room_id}")[1]["replicas"]}
    first_servers = [server for server in servers if server.server_id in holder_ids]
    time.sleep(2)

    stop_s = time.time()
    for server in servers:
        server.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    print_event("exit statuses:", [server.process.wait(60) for server in servers])
    for server in first_servers:
        server.start_process()
    time.sleep(1.5)

    def repeat_creation(index: int) -> str:
        reply = first_servers[0].create_room(f"match-{index}", join_timeout_ms=1, frame_limit=1)
        if reply[0] != 201:
            return format_reply(reply)
        return "same room" if reply[1]["room_id"] == room_ids[index] else "second room"

    with ThreadPoolExecutor(len(room_ids)) as pool:
        replies = Counter(pool.map(repeat_creation, range(len(room_ids))))
        print_event(f"servers {sorted(holder_ids)} run, {time.time() - stop_s:.1f} s after the signal: {dict(replies)}")
        for server in servers:
            if server not in first_servers:
                server.start_process()
        wait_until_ready(servers)
        later_replies = Counter(pool.map(repeat_creation, range(len(room_ids))))
    print_event(f"all six run: {dict(later_replies)}")
    second_room_count = max(replies["second room"], later_replies["second room"])
    print(f"keys with a second room: {second_room_count} of {len(room_ids)}")
    return second_room_count > 0


run_case(has_bug)
