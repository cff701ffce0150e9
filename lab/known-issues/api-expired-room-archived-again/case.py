"""With `retention-s` 60, a leader change archives expired rooms again, just before their logs are deleted."""

from __future__ import annotations
from collections import Counter
import signal
import time
from harness import IS_CONTROL, create_ended_rooms, format_reply, print_event, run_case, start_cluster, wait_until_ready
from concurrent.futures import ThreadPoolExecutor


def has_bug() -> bool:
    servers = start_cluster(4, retention_s=60)
    start_s = time.time()
    room_ids = create_ended_rooms(servers, 2000, rate=200)
    # The results expire 60 to 70 s after `start_s`.
    time.sleep(start_s + (50 if IS_CONTROL else 64) - time.time())
    servers[0].process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    servers[0].process.send_signal(signal.SIGCONT)
    time.sleep(start_s + 76 - time.time())

    listed_ids = [room["room_id"] for room in servers[1].call_api("/v1/rooms?limit=10000")[1]["rooms"]]
    with ThreadPoolExecutor(100) as pool:
        replays = Counter(
            pool.map(lambda room_id: format_reply(servers[1].call_api(f"/v1/rooms/{room_id}/replay")), listed_ids)
        )
    print_event(
        f"{len(listed_ids)} of {len(room_ids)} rooms are listed after their retention; their replays: {dict(replays)}"
    )
    exit_status = servers[1].drain_process()
    servers[1].start_process()
    restart_s = time.time()
    wait_until_ready(servers, timeout_s=80)
    print(
        f"results without a replay: {replays['503 timeout']}; server 2's drain exits with {exit_status}, "
        f"and it is ready {time.time() - restart_s:.1f} s after its start"
    )
    return replays["503 timeout"] > 0


run_case(has_bug)
