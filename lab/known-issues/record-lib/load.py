"""Usage: load.py SEED SECONDS [--faults MODE] [--servers N] [--threads N] [--rooms N] [--players MODE]

Plays random matches under random faults, and checks the record."""

from __future__ import annotations
from typing import Any
import argparse
import itertools
import random
import threading
import time

import check
from harness import (
    RECORD_DIRECTORY,
    Clients,
    Cluster,
    get_now_us,
    run_main,
    send_request,
    start_thread,
    wait_until,
    write_event,
)

FEATURES = ["commands", "ready_signal", "backfill", "outcomes", "seat_stats", "snapshots"]
CLEAN_LINK = {"delay_us": 0, "jitter_us": 0, "loss_rate": 0, "duplicate_rate": 0}
LINKS = [
    CLEAN_LINK,
    CLEAN_LINK,
    {**CLEAN_LINK, "delay_us": 20_000},
    {"delay_us": 15_000, "jitter_us": 10_000, "loss_rate": 0.02, "duplicate_rate": 0.01},
    {"delay_us": 50_000, "jitter_us": 40_000, "loss_rate": 0.08, "duplicate_rate": 0.05},
    {"delay_us": 120_000, "jitter_us": 20_000, "loss_rate": 0.01, "duplicate_rate": 0},
]


class Match:
    def __init__(self, load: Any, index: int) -> None:
        self.load, self.index, self.clients, self.cluster = load, index, load.clients, load.cluster
        rng = self.rng = random.Random(f"{load.arguments.seed}-{index}")
        self.mode = load.arguments.players or rng.choice(["steady", "unreliable", "unreliable", "window"])
        seat_count = rng.choice([1, 2, 2, 2, 3, 4, 4, 4, 5, 8, 16])
        tick_hz = rng.choice([1, 2, 5, 10, 20, 30, 60, 60, 60, 60, 120])
        self.duration_s = rng.choice([1, 4, 10, 20, 30, 45]) * rng.uniform(0.8, 1.2)
        window_ms = rng.choice([3000, 3000, 5000, 20000, 20000])
        if self.mode == "window":
            seat_count, self.duration_s = rng.choice([1, 2, 3, 4, 6]), window_ms / 1000 + rng.uniform(2, 25)
        self.duration_s = min(self.duration_s, max(1, load.end_s + 5 - time.monotonic()))
        input_bytes = min(rng.choice([1, 2, 4, 8, 8, 8, 32, 128]), 1024 // seat_count)
        features = [feature for feature in FEATURES if rng.random() < 0.6]
        if self.mode == "clean":
            seat_count, tick_hz, input_bytes, features, window_ms = (
                rng.choice([1, 1, 2]),
                rng.choice([60, 120]),
                8,
                [],
                20000,
            )
            self.duration_s = min(40, max(1, load.end_s + 1 - time.monotonic()))
        seats, self.groups = rng.sample(range(seat_count), seat_count), []
        while seats:
            size = rng.choice([1, 1, 1, 1, 2] if seat_count < 8 else [1, 2, 4])
            self.groups.append(sorted(seats[:size]))
            seats = seats[size:]
        self.body = {
            "seat_count": seat_count,
            "tick_hz": tick_hz,
            "input_bytes": input_bytes,
            "features": features,
            "frame_limit": max(1, int(self.duration_s * tick_hz)),
            "reconnect_window_ms": window_ms,
            "join_timeout_ms": rng.choice([500, 3000, 8000]),
            "max_wait_ms": rng.choice([200, 200, 200, 50, 5]),
            "frames_per_datagram": rng.choice([1, 1, 2]) if tick_hz >= 50 else 1,
            "metadata": f"match-{index}",
            "seat_groups": [group for group in self.groups if len(group) > 1],
        }
        if rng.random() < 0.3:
            self.body["preferred_server_id"] = rng.choice(self.cluster.server_ids)
        self.snapshot_bytes = rng.choice([8, 2000, 60_000]) if "snapshots" in features else 0
        self.outcome_frame = (
            rng.randrange(self.body["frame_limit"]) if "outcomes" in features and rng.random() < 0.5 else None
        )
        self.desync = (
            (rng.choice(self.groups), rng.randrange(self.body["frame_limit"])) if rng.random() < 0.1 else (None, None)
        )
        self.has_ended, self.threads = threading.Event(), []

    def call_api(
        self,
        operation: Any,
        method: Any,
        suffix: Any,
        body: Any = None,
        key: Any = None,
        should_retry: Any = True,
        **fields: Any,
    ) -> Any:
        function = self.cluster.retry_api if should_retry else self.cluster.call_api
        return function(
            operation, method, f"/v1/rooms/{self.room_id}{suffix}", body, key, room_index=self.index, **fields
        )

    def choose_options(self, rng: Any, seats: Any) -> Any:
        if self.mode == "clean":
            return {**CLEAN_LINK, "render_hz": 120, "input_change_rate": 1.0}
        options = {
            **rng.choice(LINKS),
            "render_hz": rng.choice([30, 60, 60, 60, 144]),
            "window_frames": rng.choice([30] * 5 + [0, 8, 120, 240]),
            "input_delay_frames": rng.choice([0, 0, 0, 3]),
            "has_automatic_delay": rng.random() < 0.1,
            "input_change_rate": rng.choice([0.02, 0.15, 0.5, 1.0]),
            "input_value_count": rng.choice([0, 2, 3]),
            "press_rate": rng.choice([0, 0.02]),
            "command_rate": rng.choice([0, 0.01, 0.05]) * ("commands" in self.body["features"]),
            "snapshot_bytes": self.snapshot_bytes if rng.random() < 0.9 else 0,
            "save_interval_frames": rng.choice([1, 1, 1, 7]),
            "catch_up_budget_us": rng.choice([0, 0, 4000]),
            "ready_delay_us": rng.choice([0, 0, 1_000_000]),
        }
        if self.outcome_frame is not None and seats and rng.random() < 0.9:
            options["outcome"] = [self.outcome_frame, rng.choice(["red"] * 4 + ["blue"])]
        if seats == self.desync[0]:
            options["desync_frame"] = self.desync[1]
        return options

    def choose_absence_s(self, rng: Any) -> Any:
        window_s = self.body["reconnect_window_ms"] / 1000
        boundary_durations_s = [window_s - rng.uniform(0.6, 0.9)] * 3 + [window_s + rng.uniform(0.95, 1.4)]
        return rng.choice(
            boundary_durations_s + ([] if self.mode == "window" else [rng.uniform(0, 0.4), rng.uniform(0, 2.2)] * 10)
        )

    def run_player(self, token: str, seats: Any, generation: Any) -> None:
        rng, clients = random.Random(self.rng.random()), self.clients
        is_steady = self.mode in ("steady", "clean") or (
            seats == self.groups[0] and len(self.groups) > 1 and rng.random() < 0.7
        )
        options = self.choose_options(rng, seats)
        if not is_steady and rng.random() < 0.15:
            time.sleep(rng.uniform(0, 4))
        session_id = clients.start_session(self.index, token, seats, generation, **options)
        deadline_s = time.monotonic() + self.duration_s + 170
        while not clients.wait_for_state(
            session_id, rng.choice([rng.expovariate(1 / 5), rng.expovariate(1 / 5), rng.uniform(0, 0.5)])
        ):
            if time.monotonic() > deadline_s:
                return
            if is_steady or self.has_ended.is_set():
                continue
            action = rng.choice(
                ["block"] * 6
                + ["suspend"] * 3
                + ["relaunch"] * 5
                + (
                    []
                    if self.mode == "window"
                    else ["one_way"] * 4 + ["partial"] * 5 + ["rebind"] * 3 + ["supersede"] * 2 + ["leave"]
                )
            )
            duration_s = self.choose_absence_s(rng)
            if action in ("block", "one_way", "partial"):
                uplink, downlink = (
                    (True, True) if action == "block" else rng.choice([(True, False), (False, True), (True, True)])
                )
                server_ids = rng.sample(self.cluster.server_ids, rng.choice([1, 1, 2])) if action == "partial" else []
                clients.block_link(session_id, self.index, duration_s, uplink, downlink, server_ids)
                if rng.random() < 0.3:
                    clients.send_operation(session_id, self.index, "rebind")
                clients.wait_for_state(session_id, duration_s)
            elif action == "suspend":
                clients.send_operation(session_id, self.index, "suspend", duration_us=int(duration_s * 1e6))
                clients.wait_for_state(session_id, duration_s)
            elif action in ("rebind", "leave"):
                clients.send_operation(session_id, self.index, action)
            else:
                checkpoint = {}
                if rng.random() < 0.2:
                    status, response = self.call_api(
                        "token", "POST", f"/seats/{seats[0]}/tokens", should_retry=False, seats=seats
                    )
                    token = response["token"] if status == 201 and response["generation"] == generation else token
                if action == "relaunch":
                    clients.send_operation(session_id, self.index, "kill")
                    start_s = time.monotonic()
                    if not (clients.wait_for_state(session_id, 5) or "").startswith("Killed"):
                        return
                    time.sleep(max(0, start_s + duration_s - time.monotonic()))
                    checkpoint = {"checkpoint_id": session_id} if rng.random() < 0.5 else {}
                session_id = clients.start_session(self.index, token, seats, generation, **options, **checkpoint)

    def run_spectator(self) -> None:
        rng = random.Random(self.rng.random())
        delay_ms = rng.choice([0, 0, 500, 3000])
        status, response = self.call_api("spectator_token", "POST", "/spectator-tokens", {"delay_ms": delay_ms})
        if status == 201:
            session_id = self.clients.start_session(
                self.index, response["token"], [], 0, delay_ms, **self.choose_options(rng, [])
            )
            for _ in range(30):
                if self.clients.wait_for_state(session_id, rng.uniform(3, 8)):
                    break
                if rng.random() < 0.2 and not self.has_ended.is_set():
                    self.clients.block_link(session_id, self.index, rng.uniform(0, 3))

    def send_command(self, label: Any) -> None:
        self.call_api("command", "POST", "/commands", {"payload": label}, label)

    def backfill_seats(self, seats: Any) -> None:
        status, response = self.call_api(
            "backfill", "POST", f"/seats/{seats[-1]}/tokens", {"backfill": True}, seats=seats
        )
        if status == 201 and response["generation"] > self.generations[seats[0]]:
            self.generations[seats[0]] = response["generation"]
            self.threads.append(start_thread(self.run_player, response["token"], seats, response["generation"]))

    def run_backend(self) -> None:
        rng, features, deadline_s = self.rng, self.body["features"], time.monotonic() + self.duration_s + 150
        for step in itertools.count():
            time.sleep(rng.expovariate(1.5) if self.mode != "clean" else 2)
            status, room = self.call_api("get", "GET", "", should_retry=False)
            if (status == 200 and room["state"] == "ended") or time.monotonic() > deadline_s:
                return
            choice, seats = rng.random(), rng.choice(self.groups)
            if self.mode == "clean":
                continue
            if choice < 0.4 and "commands" in features:
                for _ in range(rng.choice([1, 1, 2])):
                    self.threads.append(
                        start_thread(self.send_command, f"b{rng.choice([step, step, rng.randint(0, step)])}")
                    )
            elif 0.4 <= choice < 0.44 and self.mode == "unreliable":
                generation = self.generations[seats[0]]
                status, _ = self.call_api(
                    "kick",
                    "POST",
                    f"/seats/{seats[0]}/kick",
                    rng.choice([None, {"generation": generation}]),
                    seats=seats,
                    generation=generation,
                )
                if status == 200 and "backfill" in features and rng.random() < 0.7:
                    self.backfill_seats(seats)
            elif 0.44 <= choice < 0.49:
                self.threads.append(start_thread(self.run_spectator))
            elif 0.49 <= choice < 0.497:
                self.call_api("end", "POST", "/end")
            elif 0.5 <= choice < 0.55:
                self.call_api("result", "GET", "/result", should_retry=False)
            elif (
                choice >= 0.55
                and status == 200
                and "backfill" in features
                and room["seats"][seats[0]] in ("left", "expired", "kicked")
            ):
                self.backfill_seats(seats)

    def read_archive(self) -> None:
        self.call_api("result", "GET", "/result", timeout_s=25)
        status, content = self.call_api("replay", "GET", "/replay", timeout_s=25)
        if status == 200 and self.index not in self.load.replay_indexes:
            self.load.replay_indexes.add(self.index)
            path = f"{RECORD_DIRECTORY}/room-{self.index}.replay"
            with open(path, "wb") as replay_file:
                replay_file.write(content)
            replay_id = self.clients.send_operation(None, self.index, "replay", path=path)
            write_event("replay", id=replay_id, room_index=self.index)
            self.clients.wait_for_state(replay_id, 10)

    def create_room(self) -> Any:
        status, response = self.cluster.retry_api(
            "create", "POST", "/v1/rooms", self.body, f"match-{self.index}", room_index=self.index, timeout_s=8
        )
        return response if status == 201 else None

    def run_match(self) -> None:
        if self.rng.random() < 0.3:
            self.threads.append(start_thread(self.create_room))
        if not (response := self.create_room()):
            return
        self.room_id, self.generations = response["room_id"], {seats[0]: 0 for seats in self.groups}
        write_event(
            "room", room_index=self.index, room_id=self.room_id, body=self.body, groups=self.groups, mode=self.mode
        )
        self.load.matches.append(self)
        self.threads += [start_thread(self.run_player, response["tokens"][seats[0]], seats, 0) for seats in self.groups]
        self.run_backend()
        self.has_ended.set()
        self.threads += [start_thread(self.create_room), start_thread(self.read_archive)]


class Load:
    def __init__(self, arguments: Any) -> None:
        self.arguments, self.rng = arguments, random.Random(arguments.seed)
        self.cluster = Cluster(
            arguments.servers or self.rng.choice([3, 3, 4, 5, 6, 9]),
            arguments.threads or self.rng.choice([1, 1, 2]),
            arguments.zones,
            peer_delay_us=arguments.peer_delay_ms * 1000,
        )
        self.clients, self.matches, self.replay_indexes, self.match_indexes = Clients(), [], set(), itertools.count()
        self.end_s, self.feed_cursor = time.monotonic() + arguments.seconds, None

    def is_running(self) -> Any:
        return time.monotonic() < self.end_s

    def run_matches(self) -> None:
        time.sleep(random.uniform(0, 2))
        while self.is_running() and (index := next(self.match_indexes)) < 20_000:
            Match(self, index).run_match()
            time.sleep(0.1)

    def read_feed(self) -> Any:
        status, page = self.cluster.call_api(
            "feed", "POST", "/v1/results/read", {"cursor": self.feed_cursor, "limit": random.choice([3, 20, 1000])}
        )
        self.feed_cursor = page["next_cursor"] if status == 200 else self.feed_cursor
        return status == 200 and page["is_complete"] and not page["has_more"]

    def list_rooms(self) -> Any:
        start_us, cursor, room_ids, limit = get_now_us(), "", [], random.choice([20, 1000])
        for _ in range(500):
            status, page = self.cluster.call_api("list", "GET", f"/v1/rooms?limit={limit}{cursor}")
            if status != 200:
                return
            room_ids += [room["room_id"] for room in page["rooms"]]
            if page["next_cursor"] is None:
                return write_event("listing", start_us=start_us, room_ids=room_ids)
            cursor = f"&cursor={page['next_cursor']}"

    def repeat_call(self, function: Any, interval_s: float) -> None:
        while self.is_running():
            function()
            time.sleep(interval_s)

    def choose_links(self) -> Any:
        rng, server_ids = self.rng, self.cluster.server_ids
        first_id, second_id = rng.sample(server_ids, 2)
        side = rng.choice(
            [
                [first_id],
                [first_id],
                rng.sample(server_ids, len(server_ids) // 2),
                [i for i in server_ids if i % 3 == first_id % 3],
            ]
        )
        outgoing = [(source, destination) for source in side for destination in server_ids if destination not in side]
        incoming = [link[::-1] for link in outgoing]
        all_links = list(itertools.permutations(server_ids, 2))
        return rng.choice(
            [outgoing + incoming] * 3
            + [
                outgoing,
                incoming,
                [(first_id, second_id), (second_id, first_id)],
                [(first_id, second_id)],
                rng.sample(all_links, len(all_links) // 3),
                all_links,
                outgoing + incoming + [(0, first_id), (first_id, 0)],
                [(0, first_id)],
                [(first_id, 0)],
            ]
        )

    def restore_cluster(self, timeout_s: float = 45) -> Any:
        cluster = self.cluster
        cluster.unblock_links()
        for server_id in self.rng.sample(cluster.server_ids, len(cluster.server_ids)):
            if server_id in cluster.paused_ids:
                cluster.resume_server(server_id)
            elif server_id not in cluster.processes:
                cluster.start_server(server_id)
        time.sleep(1 if timeout_s else self.rng.choice([0.03, 0.1, 0.3, 1]))
        return timeout_s > 0 and cluster.wait_until_settled(timeout_s)

    def inject_fault_sequence(self, step_count: int, may_damage_disk: Any) -> None:
        """Injects overlapping faults, of which at most one damages a disk."""
        rng, cluster = self.rng, self.cluster
        for step in range(step_count):
            running_ids = sorted(set(cluster.processes) - cluster.paused_ids)
            stopped_ids = sorted(set(cluster.server_ids) - set(cluster.processes))
            action = rng.choice(
                (["kill", "kill", "restart", "restart", "restart", "pause", "pause", "loss"] if running_ids else [])
                + ["block"] * 3
                + ["start"] * 4 * len(stopped_ids)
                + ["resume"] * 4 * len(cluster.paused_ids)
                + ["unblock"] * 6 * bool(cluster.blocked_links)
                + (
                    ["drain"] * 2
                    if step == 0
                    and len(running_ids) == len(cluster.server_ids) > 3
                    and not cluster.blocked_links
                    and self.arguments.faults != "wipes"
                    else []
                )
                + (["restart_many"] if step_count > 1 and running_ids else [])
            )
            server_id = rng.choice(running_ids or [0])
            if action in ("kill", "restart", "drain", "restart_many"):
                server_ids = (
                    [server_id]
                    if action != "restart_many"
                    else rng.sample(running_ids, rng.choice([len(running_ids), min(2, len(running_ids))]))
                )
                cluster.drain_servers(server_ids) if action == "drain" else cluster.kill_servers(server_ids)
                if may_damage_disk and rng.random() < 0.5:
                    cluster.replace_disk(server_ids[0], rng.random() < 0.65 and self.arguments.faults != "wipes")
                    may_damage_disk = False
                for server_id in server_ids if action.startswith("restart") else []:
                    cluster.start_server(server_id)
            elif action == "start":
                cluster.start_server(rng.choice(stopped_ids))
            elif action == "pause":
                cluster.pause_server(server_id)
                time.sleep(0.05)
                if cluster.has_data(server_id):
                    cluster.back_up_disk(server_id)
            elif action == "resume":
                cluster.resume_server(rng.choice(sorted(cluster.paused_ids)))
            elif action == "block":
                cluster.block_links(self.choose_links(), self.clients)
            elif action == "loss":
                cluster.add_loss(server_id, rng.choice([5, 30, 70]))
            else:
                cluster.unblock_links()
            time.sleep(
                rng.choice([rng.uniform(0, 0.15), rng.uniform(0, 1), rng.uniform(0, 1), rng.uniform(1, 4.5)])
                if step_count > 1
                else rng.uniform(0.3, 5)
            )

    def inject_old_disk_recovery(self, may_damage_disk: Any) -> None:
        """One server lags, a second one gets an old disk, and a third one, which alone has the newest entries, fails."""
        rng, cluster = self.rng, self.cluster
        lagging_id, restored_id, failing_id = rng.sample(cluster.server_ids, 3)

        def list_links(server_id: Any) -> Any:
            return [link for link in itertools.permutations(cluster.server_ids, 2) if server_id in link]

        cluster.block_links(
            list_links(lagging_id) + [(server_id, 0) for server_id in cluster.server_ids] * (rng.random() < 0.6),
            self.clients,
        )
        time.sleep(rng.choice([0, 0.3]))
        cluster.pause_server(restored_id)
        time.sleep(0.01)
        cluster.back_up_disk(restored_id)
        cluster.resume_server(restored_id)
        time.sleep(rng.choice([0.2, 0.5, 0.9, 3.3]))
        cluster.kill_servers([restored_id] + [lagging_id] * (rng.random() < 0.3))
        failure = rng.choice(["kill", "pause", "block"])
        if failure != "block":
            cluster.kill_servers([failing_id]) if failure == "kill" else cluster.pause_server(failing_id)
        cluster.replace_links(list_links(failing_id) if failure == "block" else [])
        if may_damage_disk:
            cluster.replace_disk(restored_id, True)
        for server_id in {restored_id, lagging_id} - set(cluster.processes):
            cluster.start_server(server_id)
        time.sleep(rng.uniform(0.3, 2.5))
        self.inject_fault_sequence(rng.choice([0, 0, 2, 3]), False)

    def inject_faults(self) -> None:
        rng, cluster, mode, is_settled = self.rng, self.cluster, self.arguments.faults, True
        time.sleep(4)
        while self.is_running():
            if mode == "cuts":
                server_id = rng.choice(cluster.server_ids)
                outgoing = [(server_id, other_id) for other_id in cluster.server_ids if other_id != server_id]
                incoming = [link[::-1] for link in outgoing]
                cluster.block_links(rng.choice([outgoing + incoming, outgoing + incoming, incoming]), self.clients)
                time.sleep(rng.choice([0, 0, 0.02, 0.1, 0.3]))
                cluster.unblock_links()
                time.sleep(rng.uniform(0.1, 0.4))
            elif mode == "links":
                pairs = list(itertools.combinations([0] + cluster.server_ids, 2))
                links = [
                    link
                    for pair in rng.sample(pairs, rng.choice([1, 2, 2, 3, 3, 4]))
                    for link in rng.choice([[pair], [pair[::-1]], [pair, pair[::-1]]])
                ]
                cluster.block_links(links, self.clients)
                time.sleep(6)
                cluster.unblock_links()
                time.sleep(rng.choice([0, 1]))
            elif mode == "wipes":
                # Any number of empty disks may end matches, so only the safety rules apply.
                self.inject_fault_sequence(rng.choice([2, 3]), True)
                if rng.random() < 0.7:
                    self.restore_cluster(timeout_s=0)
            elif mode == "deploy":
                zone = rng.choice(cluster.server_ids) % cluster.zone_count
                server_ids = rng.choice(
                    [
                        [rng.choice(cluster.server_ids)],
                        [i for i in cluster.server_ids if i % cluster.zone_count == zone][
                            : len(cluster.server_ids) // 3
                        ],
                    ]
                )
                cluster.drain_servers(server_ids, expects_success=len(cluster.server_ids) > 3)
                for server_id in server_ids:
                    cluster.replace_disk(server_id, False)
                    cluster.start_server(server_id)
                is_ready = wait_until(
                    lambda: all(
                        send_request(server_id, "GET", "/readyz")[0] == 200 for server_id in cluster.server_ids
                    ),
                    70,
                    0.01,
                )
                write_event("settled", is_settled=is_ready, details="/readyz")
            elif mode == "none":
                time.sleep(1)
            else:
                if mode == "recovery":
                    self.inject_old_disk_recovery(is_settled)
                else:
                    self.inject_fault_sequence(
                        {"single": 1, "long": 40}.get(mode) or rng.choice([1, 2, 3, 5, 8, 12]), is_settled
                    )
                is_settled = self.restore_cluster()
                time.sleep(rng.uniform(1, 3))

    def run_load(self) -> None:
        threads = [start_thread(self.run_matches) for _ in range(self.arguments.rooms)]
        threads += [
            start_thread(self.repeat_call, self.read_feed, 0.2),
            start_thread(self.repeat_call, self.list_rooms, 0.5),
        ]
        self.inject_faults()
        write_event("faults_ended")
        wait_until(
            lambda: (
                not any(thread.is_alive() for thread in threads + [t for match in self.matches for t in match.threads])
            ),
            85,
        )
        for start in range(0, len(self.matches), 100):
            for thread in [start_thread(match.read_archive) for match in self.matches[start : start + 100]]:
                thread.join()
        write_event("feed_drained", is_complete=wait_until(self.read_feed, 10, 0.01))
        self.list_rooms()
        self.clients.stop_process()
        self.cluster.stop_servers()


def parse_arguments() -> Any:
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=int)
    parser.add_argument(
        "--faults",
        choices=["mixed", "single", "cuts", "links", "recovery", "long", "wipes", "deploy", "none"],
        default="mixed",
    )
    parser.add_argument("--players", choices=["steady", "unreliable", "window", "clean"])
    parser.add_argument("--servers", type=int)
    parser.add_argument("--threads", type=int)
    parser.add_argument("--zones", type=int, default=3)
    parser.add_argument("--peer-delay-ms", type=int, default=0)
    parser.add_argument("--rooms", type=int, default=40)
    return parser.parse_args()


def main() -> Any:
    Load(parse_arguments()).run_load()
    return check.report_violations(check.Record(RECORD_DIRECTORY))


if __name__ == "__main__":
    run_main(main)
