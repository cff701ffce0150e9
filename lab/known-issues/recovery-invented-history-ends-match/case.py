"""All three servers restart with intact disks (--empty-disk: server 3 has an empty one). Meanwhile seat 0 of each duel relaunches with the
checkpoint of another match (--control: with its own). The rooms differ in the behavior of the honest player of seat 1."""

from __future__ import annotations
import collections
import os
import subprocess
import sys
import time

from harness import Clients, Cluster, run_main, send_request, start_thread
from old_disk import create_room

BEHAVIORS = {
    "connected": {},
    "rtt_300_ms": {"delay_us": 150_000},
    "rtt_400_ms": {"delay_us": 200_000},
    "rtt_150_ms_loss_10_percent": {"delay_us": 75_000, "loss_rate": 0.1},
    "offline_2_s": {},
    "relaunched": {},
}
ROOM_COUNT_PER_BEHAVIOR = 4


def send_lines(processes: list, lines: list) -> None:
    for process, line in zip(processes, lines):
        print(line, file=process.stdin, flush=True)


def main() -> int:
    cluster, clients, behaviors = Cluster(3), Clients(), list(BEHAVIORS) * ROOM_COUNT_PER_BEHAVIOR
    source_tokens = [
        token for index in range(len(behaviors) // 2) for token in create_room(cluster, 1000 + index)["tokens"]
    ]
    processes = [
        subprocess.Popen([os.environ["MODIFIED_PLAYER_BINARY"], token], stdin=subprocess.PIPE, text=True)
        for token in source_tokens
    ]
    time.sleep(5)
    rooms = [create_room(cluster, room_index) for room_index in range(len(behaviors))]
    send_lines(processes, [room["tokens"][0] for room in rooms])
    session_ids = [
        clients.start_session(room_index, room["tokens"][1], [1], **BEHAVIORS[behaviors[room_index]])
        for room_index, room in enumerate(rooms)
    ]
    time.sleep(4)
    cluster.kill_servers(cluster.server_ids)
    if "--empty-disk" in sys.argv:
        cluster.replace_disk(3, False)
    time.sleep(1)
    send_lines(processes, ["honest" if "--control" in sys.argv else "modified"] * len(processes))
    for room_index, behavior in enumerate(behaviors):
        if behavior == "offline_2_s":
            clients.block_link(session_ids[room_index], room_index, 2)
        elif behavior == "relaunched":
            clients.send_operation(session_ids[room_index], room_index, "kill")
            session_ids[room_index] = clients.start_session(
                room_index, rooms[room_index]["tokens"][1], [1], checkpoint_id=session_ids[room_index]
            )
    time.sleep(0.3)
    for server_id in cluster.server_ids:
        cluster.start_server(server_id)
    time.sleep(6)
    for process in processes:
        process.kill()
    lost_count = sum(cluster.get_metric(server_id, "framelog_lost_rooms_total") for server_id in cluster.server_ids)
    # A second restart, without the modified players, shows whether the verdict is durable.
    cluster.kill_servers(cluster.server_ids)
    for server_id in cluster.server_ids:
        cluster.start_server(server_id)
    time.sleep(5)
    statuses = collections.defaultdict(list)

    def end_room(behavior: str, room: dict) -> None:
        statuses[behavior].append(send_request(1, "POST", f"/v1/rooms/{room['room_id']}/end")[0])

    for thread in [start_thread(end_room, *pair) for pair in zip(behaviors, rooms)]:
        thread.join()
    for behavior in BEHAVIORS:
        print(f"honest player {behavior}: POST end gives {statuses[behavior]}")
    clients.stop_process()
    failed_count = sum(status != 200 for values in statuses.values() for status in values)
    print(f"{failed_count} of {len(rooms)} rooms have no result; framelog_lost_rooms_total was {lost_count:.0f}")
    return int(failed_count > 0)


run_main(main)
