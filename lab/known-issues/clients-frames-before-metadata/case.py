"""Games seed their state from the metadata as soon as it is there, before they perform that advance's requests."""

import sys
import time
from cluster import start_cluster
from games import IS_CONTROL, SERVER_BINARY, play_replay, read_report, start_game, start_proxy

ROOM_COUNT = 5
# With this size, the datagram that carries the log's first entry is the first one of over 256 bytes.
METADATA = "seed=1842".ljust(256)
server = start_cluster(SERVER_BINARY, has_proxy=True)[0]
violation_count = 0
for is_relaunched, drop_count in ((False, 1), (True, 1), (True, 2)):
    proxy = start_proxy(rtt_ms=60, large_drop_count=0 if IS_CONTROL else drop_count)
    reports, wrong_count, disagreed_count = [], 0, 0
    rooms = [server.create_room(metadata=METADATA, frame_limit=240) for _ in range(ROOM_COUNT)]
    games = [[start_game(token=token, uses_metadata=1) for token in room["tokens"]] for room in rooms]
    if is_relaunched:
        time.sleep(1.5)
        for room, room_games in zip(rooms, games):
            for seat, token in enumerate(room["tokens"]):
                room_games[seat].kill()
                room_games[seat] = start_game(token=token, uses_metadata=1)
    for room, room_games in zip(rooms, games):
        room_reports, replay = list(map(read_report, room_games)), play_replay(server, room, uses_metadata=1)
        assert all(report["state"] == "Ended" for report in room_reports), room_reports
        assert all(report["hash"] == replay["hash"] or report["saves_without_metadata"] for report in room_reports)
        wrong_count += sum(report["hash"] != replay["hash"] for report in room_reports)
        disagreed_count += (
            server.call_api(f"/v1/rooms/{room['room_id']}/result")[1]["checksum_agreement"] == "disagreed"
        )
        reports += room_reports
    save_count, step_count = (
        sum(report[f"{name}_without_metadata"] > 0 for report in reports) for name in ("saves", "steps")
    )
    print(
        f"is_relaunched={is_relaunched}: of {len(reports)} sessions, {save_count} got SaveState and {step_count} AdvanceFrame "
        f"before the metadata; {wrong_count} ended in another state than the replay; {disagreed_count} results are disagreed"
    )
    violation_count += max(wrong_count, step_count, disagreed_count)
    proxy.kill()
    proxy.wait()
print(f"{violation_count} sessions simulated a frame without the metadata or reached a wrong state")
sys.exit(1 if violation_count else 0)
