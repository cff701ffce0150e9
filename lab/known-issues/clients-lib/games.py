"""Starts processes of game.rs, and reads their reports."""

from __future__ import annotations
from typing import Any
import json
import os
import subprocess
import sys
from cluster import WORK_DIRECTORY, start_process

IS_CONTROL = "--control" in sys.argv
SERVER_BINARY = os.environ["SERVER_BINARY"]


def start_game(**options: Any) -> Any:
    arguments = [f"{name}={value}" for name, value in options.items()]
    return start_process(os.environ["GAME_BINARY"], *arguments, stdout=subprocess.PIPE)


def read_report(process: Any) -> dict:
    return json.loads(process.communicate()[0])


def play_replay(server: Any, room: dict, **options: Any) -> dict:
    status, content = server.call_api(f"/v1/rooms/{room['room_id']}/replay")
    assert status == 200, f"GET replay returned {status}: {content}"
    path = f"{WORK_DIRECTORY}/{room['room_id']}.replay"
    with open(path, "wb") as file:
        file.write(content)
    return read_report(start_game(replay=path, **options))


def add_input_rule(rule: str) -> None:
    """Adds an nftables rule to the input hook of the private namespace."""
    ruleset = f"table inet faults {{\n chain input {{\n type filter hook input priority 0\n {rule}\n }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def remove_input_rules() -> None:
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)


def start_proxy(
    rtt_ms: int,
    downlink_loss_percent: int = 0,
    uplink_loss_percent: int = 0,
    large_drop_count: int = 0,
    downlink_bytes_per_s: float = 1e12,
) -> Any:
    path = f"{os.path.dirname(__file__)}/proxy.py"
    return start_process(
        sys.executable, path, rtt_ms, downlink_loss_percent, uplink_loss_percent, large_drop_count, downlink_bytes_per_s
    )
