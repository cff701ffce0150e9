"""The servers are 20 ms apart each way. Server 1, which leads, gets a command and a kick for one room every 8 ms, and a request to end that
room 35 ms later. Meanwhile its outgoing peer links fail (--control: they do not). A 409 `room_ended` is false if the room runs on afterwards."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main, send_request, start_thread
from old_disk import create_room, get_view

ROOM_COUNT = 30


def main() -> int:
    cluster, clients, responses, threads = Cluster(3, peer_delay_us=20_000), Clients(), {}, []
    rooms = [create_room(cluster, room_index, features=["commands"]) for room_index in range(ROOM_COUNT)]
    for room_index, room in enumerate(rooms):
        for seat, token in enumerate(room["tokens"]):
            clients.start_session(room_index, token, [seat])
    time.sleep(2)

    def record_response(room_index: int, operation: str, body: dict | None = None, delay_s: float = 0) -> None:
        time.sleep(delay_s)
        status, response = send_request(1, "POST", f"/v1/rooms/{rooms[room_index]['room_id']}/{operation}", body)
        responses[room_index, operation] = f"{status} {response.get('error', {}).get('code', '')}"

    for room_index in range(ROOM_COUNT):
        if room_index == 15 and "--control" not in sys.argv:
            threads.append(
                start_thread(cluster.run_nft, "add rule ip faults loss ip saddr 127.0.0.11 udp dport 7800 drop")
            )
        threads += [
            start_thread(record_response, room_index, *request)
            for request in (("commands", {"payload": "bonus"}), ("seats/0/kick",), ("end", None, 0.035))
        ]
        time.sleep(0.008)
    for thread in threads:
        thread.join()
    cluster.unblock_links()
    time.sleep(3)
    rows = collections.Counter(
        (
            *(responses[room_index, operation] for operation in ("end", "commands", "seats/0/kick")),
            get_view(1, room)["state"],
        )
        for room_index, room in enumerate(rooms)
    )
    for row, room_count in rows.items():
        print(f"{room_count} rooms: (end, command, kick, state afterwards) = {row}")
    false_count = sum(
        room_count for row, room_count in rows.items() if "409 room_ended" in row and row[-1] == "running"
    )
    clients.stop_process()
    print(f"{false_count} of {ROOM_COUNT} rooms gave 409 room_ended and are still running")
    return int(false_count > 0)


run_main(main)
