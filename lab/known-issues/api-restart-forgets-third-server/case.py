"""One of three servers has been down for over a minute. The other two restart together, with their disks."""

from __future__ import annotations
import time
from harness import IS_CONTROL, create_ended_rooms, format_reply, run_case, start_cluster


def has_bug() -> bool:
    servers = start_cluster(3)
    room_id = create_ended_rooms(servers, 1)[0]
    servers.pop().kill_process()
    time.sleep(30 if IS_CONTROL else 70)
    status = servers[0].create_room("before", join_timeout_ms=1, frame_limit=1)[0]
    if status != 201:
        raise RuntimeError(f"a creation before the restart has status {status}")
    time.sleep(2)
    for server in servers:
        server.kill_process()
    for server in servers:
        server.start_process()
    time.sleep(45)
    creations = [format_reply(server.create_room(key)) for server in servers for key in (None, "after")]
    readiness = [server.call_api("/readyz")[0] for server in servers]
    print(
        f"45 s after the restart: result {format_reply(servers[0].call_api(f'/v1/rooms/{room_id}/result'))}; /readyz {readiness}; creations {creations}"
    )
    return "201" not in creations


run_case(has_bug)
