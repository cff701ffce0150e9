"""While server 3 is down, seat 0 expires on servers 1 and 2, and no player receives that entry. Server 1, a follower, is paused and gets no
peer datagrams (--no-partition: it gets them). Server 2 restarts with an old disk, server 3 returns, and both players play on. Then server 1
resumes while the link between servers 2 and 3 is down for 1 s. The control kills and restarts server 1 instead."""

from __future__ import annotations
import collections
import sys
import time

from harness import Clients, Cluster, run_main, wait_until
from old_disk import back_up_stopped_server, create_room, get_view

ROOM_COUNT = 6


def main() -> int:
    cluster, clients = Cluster(3), Clients()
    rooms = [
        create_room(cluster, room_index, reconnect_window_ms=3000, preferred_server_id=2)
        for room_index in range(ROOM_COUNT)
    ]
    session_ids = [
        [clients.start_session(room_index, token, [seat]) for seat, token in enumerate(room["tokens"])]
        for room_index, room in enumerate(rooms)
    ]
    time.sleep(1)
    back_up_stopped_server(cluster)
    time.sleep(4)
    time.sleep(1)
    for room_index, (absent_id, present_id) in enumerate(session_ids):
        clients.block_link(absent_id, room_index, 5.5)
        clients.block_link(present_id, room_index, 5.5, uplink=False)
    time.sleep(0.2)
    cluster.kill_servers([3])
    time.sleep(4.5)
    assert all(get_view(1, room)["seats"] == ["expired", "claimed"] for room in rooms), "seat 0 has not expired"
    cluster.pause_server(1)
    if "--no-partition" not in sys.argv:
        cluster.block_links([(2, 1), (3, 1)])
    cluster.kill_servers([2])
    cluster.replace_disk(2, True)
    cluster.start_server(2)
    cluster.start_server(3)
    assert wait_until(lambda: all(get_view(2, room).get("seats") == ["claimed", "claimed"] for room in rooms), 20), (
        "a room did not recover with both seats"
    )
    time.sleep(5)
    assert not clients.states, f"a session closed before server 1 resumed: {clients.states}"
    print(
        "before server 1 resumes:",
        [(view["frame_count"], view["seats"][0]) for view in (get_view(2, room) for room in rooms)],
    )
    cluster.block_links([(2, 3), (3, 2)])
    time.sleep(0.7)
    if "--control" in sys.argv:
        cluster.kill_servers([1])
        cluster.start_server(1)
    else:
        cluster.resume_server(1)
    time.sleep(0.3)
    cluster.unblock_links()
    time.sleep(1.2)
    states = collections.Counter(clients.states.values())
    print(
        "1.5 s later:",
        [(view["frame_count"], view["seats"][0]) for view in (get_view(2, room) for room in rooms)],
        "closed sessions:",
        dict(states),
    )
    clients.stop_process()
    print(f"{states.total()} of {ROOM_COUNT} seated sessions of seat 0 got a final refusal")
    return int(states.total() > 0)


run_main(main)
