"""Steps that the cases about a recovery from two servers share. Server 1 leads, server 2 gets the old disk, and server 3 lags."""

from __future__ import annotations
from typing import Any
from harness import RECORD_DIRECTORY, send_request, write_event


def create_room(cluster: Any, room_index: int, **fields: Any) -> dict:
    body = {"seat_count": 2, "tick_hz": 60, "input_bytes": 8, "preferred_server_id": 1, **fields}
    status, room = cluster.retry_api("create", "POST", "/v1/rooms", body, room_index=room_index)
    assert status == 201, f"the creation failed with {status}"
    write_event(
        "room",
        room_index=room_index,
        room_id=room["room_id"],
        body=body,
        groups=[[seat] for seat in range(body["seat_count"])],
    )
    return room


def get_view(server_id: int, room: dict) -> dict:
    return send_request(server_id, "GET", f"/v1/rooms/{room['room_id']}")[1]


def back_up_stopped_server(cluster: Any) -> None:
    """Copies the data directory of server 2 while it is stopped, and waits until every room has three complete copies again."""
    cluster.kill_servers([2])
    cluster.back_up_disk(2)
    cluster.start_server(2)
    assert cluster.wait_until_settled(20), "server 2 did not become ready"


def restart_without_leader(cluster: Any, has_old_disk: bool) -> None:
    """Kills servers 1 and 2, and starts servers 2 and 3. Server 3 must be down."""
    cluster.kill_servers([1, 2])
    if has_old_disk:
        cluster.replace_disk(2, True)
    cluster.start_server(2)
    cluster.start_server(3)


def record_replay(cluster: Any, clients: Any, room_index: int, room: dict) -> None:
    status, content = cluster.retry_api("replay", "GET", f"/v1/rooms/{room['room_id']}/replay", room_index=room_index)
    assert status == 200, f"the replay request failed with {status}"
    path = f"{RECORD_DIRECTORY}/room-{room_index}.replay"
    with open(path, "wb") as replay_file:
        replay_file.write(content)
    replay_id = clients.send_operation(None, room_index, "replay", path=path)
    write_event("replay", id=replay_id, room_index=room_index)
    assert clients.wait_for_state(replay_id, 10) == "Ended", "the replay is invalid"
