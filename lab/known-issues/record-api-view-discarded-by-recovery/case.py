"""While server 3 is down and the players receive nothing for 6 s, the room API reports an expired seat and further frames. Then servers
1 and 2 die, and server 2 returns with an old disk and server 3 with its own. The control keeps the disk of server 2."""

from __future__ import annotations
import sys
import time

from harness import Clients, Cluster, run_main, wait_until
from old_disk import back_up_stopped_server, create_room, get_view, restart_without_leader

ROOM_COUNT = 6


def main() -> int:
    cluster, clients = Cluster(3), Clients()
    rooms = [create_room(cluster, room_index, reconnect_window_ms=3000) for room_index in range(ROOM_COUNT)]
    session_ids = [
        [clients.start_session(room_index, token, [seat]) for seat, token in enumerate(room["tokens"])]
        for room_index, room in enumerate(rooms)
    ]
    time.sleep(1)
    back_up_stopped_server(cluster)
    time.sleep(1)
    for room_index, (absent_id, present_id) in enumerate(session_ids):
        clients.block_link(absent_id, room_index, 6)
        clients.block_link(present_id, room_index, 6, uplink=False)
    time.sleep(0.2)
    cluster.kill_servers([3])
    time.sleep(4.5)
    earlier_views = [get_view(1, room) for room in rooms]
    assert all(view["seats"] == ["expired", "claimed"] for view in earlier_views), "seat 0 has not expired"
    restart_without_leader(cluster, has_old_disk="--control" not in sys.argv)
    assert wait_until(lambda: all("seats" in get_view(2, room) for room in rooms), 20), "a room did not resume"
    discarded_count = 0
    for earlier, later in zip(earlier_views, [get_view(2, room) for room in rooms]):
        print(
            f"before: {earlier['frame_count']} frames, {earlier['seats']}; after: {later['frame_count']} frames, {later['seats']}"
        )
        discarded_count += later["frame_count"] < earlier["frame_count"] or later["seats"][0] != "expired"
    clients.stop_process()
    print(f"the recovery discarded what the room API had reported in {discarded_count} of {ROOM_COUNT} rooms")
    return int(discarded_count > 0)


run_main(main)
