"""The servers are 50 ms apart each way, and the player of seat 1 is offline for 2 s. Seat 0 leaves (--control: it is kicked), in one room
every 10 ms. Then all servers die, and servers 2 and 3 return with intact disks."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request, start_thread, wait_until
from old_disk import create_room

ROOM_COUNT = 30


def main() -> int:
    cluster, clients = Cluster(3, peer_delay_us=50_000), Clients()
    rooms = [create_room(cluster, room_index) for room_index in range(ROOM_COUNT)]
    departing_ids, roommate_ids = (
        [clients.start_session(room_index, room["tokens"][seat], [seat]) for room_index, room in enumerate(rooms)]
        for seat in (0, 1)
    )
    time.sleep(3)
    for room_index, session_id in enumerate(roommate_ids):
        clients.block_link(session_id, room_index, 2)
    time.sleep(0.1)
    for room_index, room in enumerate(rooms):
        if "--control" in sys.argv:
            start_thread(send_request, 1, "POST", f"/v1/rooms/{room['room_id']}/seats/0/kick")
        else:
            clients.send_operation(departing_ids[room_index], room_index, "leave")
        time.sleep(0.01)
    cluster.kill_servers([1, 2, 3])
    time.sleep(0.3)
    cluster.start_server(2)
    cluster.start_server(3)
    restart_s = time.monotonic()

    def count_led_rooms() -> int:
        return int(sum(cluster.get_metric(server_id, "framelog_led_rooms") or 0 for server_id in (2, 3)))

    wait_until(lambda: count_led_rooms() == ROOM_COUNT, 65)
    paused_count = ROOM_COUNT - count_led_rooms()
    print(
        "(departing player, roommate):",
        dict(
            collections.Counter(
                tuple(clients.states.get(session_id, "Open") for session_id in pair)
                for pair in zip(departing_ids, roommate_ids)
            )
        ),
    )
    clients.stop_process()
    print(
        f"{paused_count} of {ROOM_COUNT} rooms have no leader {time.monotonic() - restart_s:.1f} s after two servers returned with intact disks"
    )
    return int(paused_count > 0)


run_main(main)
