"""Seat 0 has an automatic input delay, on a link of 20 ms RTT that needs none. It or its roommate has an outage."""

from __future__ import annotations
import signal
import sys
import time
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, add_input_rule, read_report, remove_input_rules, start_game, start_proxy

ROOM_COUNT, ROLLBACK_BUDGET_FRAMES, MAX_DELAY_FRAMES = 3, 5, 2
start_proxy(rtt_ms=20)
server = start_cluster(SERVER_BINARY, has_proxy=True)[0]


def set_port_range(first_port: int) -> None:
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as file:
        file.write(f"{first_port} {first_port + 999}")


def suspend_roommates(roommates: list) -> None:
    for _ in range(2):
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for roommate in roommates:
                roommate.send_signal(signal_number)
            time.sleep(1 if signal_number == signal.SIGSTOP else 2)


def drop_uplink(_: list) -> None:
    add_input_rule("ip daddr 127.0.1.0/24 udp sport 21000-21999 drop")
    time.sleep(1)
    remove_input_rules()


raised_count = 0
for inject_fault in (suspend_roommates, drop_uplink):
    rooms = [server.create_room(frame_limit=1500) for _ in range(ROOM_COUNT)]
    set_port_range(20000)
    roommates = [start_game(token=room["tokens"][1]) for room in rooms]
    time.sleep(0.5)
    set_port_range(21000)
    games = [start_game(token=room["tokens"][0], rollback_budget_frames=ROLLBACK_BUDGET_FRAMES) for room in rooms]
    time.sleep(5)
    if not IS_CONTROL:
        inject_fault(roommates)
    for report in map(read_report, games):
        assert report["state"] == "Ended", report
        changes = [
            (int(event.split()[0]), int(event.split()[-1])) for event in report["events"] if "InputDelay" in event
        ]
        peak_frames = max((delay_frames for _, delay_frames in changes), default=0)
        duration_ms = changes[-1][0] - changes[0][0] if changes else 0
        print(
            f"{inject_fault.__name__}: the input delay rose from 0 to {peak_frames} frames, and was above 0 for {duration_ms} ms"
        )
        raised_count += peak_frames > MAX_DELAY_FRAMES
print(f"{raised_count} of {2 * ROOM_COUNT} sessions got an input delay of more than {MAX_DELAY_FRAMES} frames")
sys.exit(1 if raised_count else 0)
