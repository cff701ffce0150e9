"""Usage: check.py RECORD_DIRECTORY

Checks a record against the promises. A violation breaks a promise. A suspicion needs a manual check, because the record lacks
a fact, such as a room's replicas at that time."""

from __future__ import annotations
from typing import Any
import bisect
import collections
import glob
import json
import re
import sys

INFINITY = float("inf")


def merge_intervals(intervals: Any) -> Any:
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def subtract_intervals(intervals: Any, removed_intervals: Any) -> Any:
    for start, end in intervals:
        for removed_start, removed_end in removed_intervals:
            if removed_start <= end and removed_end >= start:
                if removed_start > start:
                    yield start, removed_start
                start = removed_end + 1
        if start <= end:
            yield start, end


def has_overlap(intervals: list, start: int, end: float) -> bool:
    return any(interval[0] <= end and interval[1] >= start for interval in intervals)


def get_slot(frame_text: Any, seat: int) -> Any:
    return frame_text[8 * seat : 8 * seat + 8]


def parse_seats(text: str) -> Any:
    mask = int(re.search(r"SeatSet\((\d+)\)", text)[1])
    return [seat for seat in range(16) if mask >> seat & 1]


def get_error_code(call: Any) -> Any:
    return call["response"].get("error", {}).get("code")


def find_event_time(session: Any, prefix: Any) -> Any:
    return next((time_us for time_us, text in session["events"] if text.startswith(prefix)), None)


class Room:
    def __init__(self, event: dict) -> None:
        self.index, self.room_id, self.body, self.groups, self.created_us = (
            event[name] for name in ("room_index", "room_id", "body", "groups", "time_us")
        )
        self.sessions, self.calls, self.replay = [], [], None
        self.tick_us, self.window_us = 1e6 / self.body["tick_hz"], self.body.get("reconnect_window_ms", 20000) * 1000

    def build_indexes(self) -> None:
        self.players = [session for session in self.sessions if session["seats"]]
        self.frames, self.receive_times_us, self.sample_times_us = {}, {}, {}
        for session in self.sessions + [self.replay] * bool(self.replay):
            self.frames.update((frame, text) for frame, text, _ in session["confirmations"])
            for frame, _, read_us, _ in session["receipts"]:
                self.receive_times_us[frame] = min(read_us, self.receive_times_us.get(frame, INFINITY))
            for frame, seat, time_us, value in session["samples"]:
                self.sample_times_us.setdefault((frame, seat, value), []).append((time_us, session["generation"]))
        self.progress_times_us = sorted(self.receive_times_us.values())
        self.entries = self.replay["entries"] if self.replay else []
        self.entry_times_us = {}
        for session in self.sessions:
            for index, _, time_us, _ in session["entries"]:
                self.entry_times_us[index] = min(time_us, self.entry_times_us.get(index, INFINITY))

    def list_closures(self, seats: Any) -> Any:
        """Returns (kind, frame, entry index) for each closed generation of `seats`."""
        return [
            (text.split()[0], frame, index)
            for index, frame, _, text in self.entries
            if text.startswith(("Left", "Expired", "Kicked")) and parse_seats(text) == seats
        ]

    def list_sessions(self, seats: Any, generation: Any) -> Any:
        return [session for session in self.players if (session["seats"], session["generation"]) == (seats, generation)]

    def list_calls(self, *operations: Any, status: Any = None) -> Any:
        return [call for call in self.calls if call["operation"] in operations and status in (None, call["status"])]

    def measure_pause_us(self, start_us: int, end_us: int) -> Any:
        """Returns for how long no client saw the room advance."""
        times_us = self.progress_times_us
        times_us = [start_us] + times_us[bisect.bisect(times_us, start_us) : bisect.bisect(times_us, end_us)] + [end_us]
        return sum(
            later - earlier
            for earlier, later in zip(times_us, times_us[1:])
            if later - earlier > self.tick_us + 300_000
        )


class Record:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.events = [json.loads(line) for line in open(f"{directory}/events.jsonl")]
        self.sessions = {session["id"]: session for session in map(json.loads, open(f"{directory}/sessions.jsonl"))}
        self.build_indexes()

    def list_events(self, kind: str) -> list:
        return [event for event in self.events if event["kind"] == kind]

    def format_time(self, time_us: int) -> Any:
        return f"{(time_us - self.events[0]['time_us']) / 1e6:.6f}"

    def describe_faults(self, time_us: int) -> Any:
        return self.fault_states[bisect.bisect(self.fault_states, (time_us,)) - 1][1]

    def build_indexes(self) -> None:
        self.rooms = {event["room_index"]: Room(event) for event in self.list_events("room")}
        for event in self.events:
            room = self.rooms.get(event.get("room_index"))
            if room and event["kind"] == "api":
                room.calls.append(event)
            elif room and event["kind"] == "replay":
                room.replay = self.sessions.get(event["id"])
            elif room and event["kind"] == "session" and event["id"] in self.sessions:
                self.sessions[event["id"]].update(event)
                room.sessions.append(self.sessions[event["id"]])
        for room in self.rooms.values():
            room.build_indexes()
        self.build_fault_intervals()

    def build_fault_intervals(self) -> None:
        server_ids = range(1, self.list_events("cluster")[0]["server_count"] + 1)
        stopped_ids, lossy_ids, draining_ids, links = set(), set(), set(), set()
        self.intervals, self.fault_states = collections.defaultdict(list), []
        has_restarts = any(event["fault"] == "kill" for event in self.list_events("fault"))
        for event in sorted(self.list_events("fault"), key=lambda event: event["time_us"]):
            fault, server_id = event["fault"], event.get("server_id")
            if fault in ("kill", "pause", "drained", "exit"):
                stopped_ids.add(server_id)
                draining_ids.discard(server_id)
            elif fault in ("start", "resume"):
                stopped_ids.discard(server_id)
            elif fault == "drain":
                draining_ids.add(server_id)
            elif fault == "block":
                links |= set(map(tuple, event["links"]))
            elif fault == "loss":
                lossy_ids.add(server_id)
            elif fault == "unblock":
                links, lossy_ids = set(), set()
            conditions = {"fault": stopped_ids or lossy_ids or links or draining_ids}

            def is_connected(first_id: Any, second_id: Any) -> Any:
                return (
                    not {first_id, second_id} & stopped_ids
                    and not {(first_id, second_id), (second_id, first_id)} & links
                )

            has_usable_pair = (
                len(server_ids) == 3
                and not lossy_ids
                and any(
                    first_id != second_id and is_connected(first_id, second_id) and is_connected(0, first_id)
                    for first_id in server_ids
                    for second_id in server_ids
                )
            )
            conditions["unavailable"] = conditions["fault"] and not (has_usable_pair and not has_restarts)
            self.fault_states.append(
                (
                    event["time_us"],
                    f"stopped {sorted(stopped_ids)}, blocked {sorted(links)}" if conditions["fault"] else "",
                )
            )
            for server_id in server_ids:
                peer_ids = [peer_id for peer_id in server_ids if peer_id != server_id]
                conditions["cut", server_id] = all((peer_id, server_id) in links for peer_id in peer_ids)
                conditions["alone", server_id] = all(
                    (peer_id, server_id) in links or peer_id in stopped_ids for peer_id in peer_ids
                )
                conditions["unusable", server_id] = (
                    server_id in stopped_ids
                    or lossy_ids
                    or len(stopped_ids) > 1
                    or any(server_id in link for link in links)
                )
            for name, holds in conditions.items():
                intervals = self.intervals[name]
                is_open = bool(intervals) and intervals[-1][1] == INFINITY
                if holds and not is_open:
                    intervals.append([event["time_us"], INFINITY])
                elif is_open and not holds:
                    intervals[-1][1] = event["time_us"]
        self.unavailable_intervals = self.intervals["unavailable"] + [
            [time_us, time_us] for time_us, _ in self.fault_states
        ]
        self.worker_stalls = [event["interval_us"] for event in self.list_events("worker_stall")]
        # An episode runs from the first fault to the time at which the cluster has settled.
        self.episodes, faults = [], []
        for event in self.events:
            if event["kind"] == "fault" and event["fault"] in ("kill", "pause", "drain", "block", "loss", "exit"):
                faults.append(event)
            elif event["kind"] == "settled" and faults and event["is_settled"]:
                self.episodes.append((faults[0]["time_us"], event["time_us"], faults))
                faults = []
        self.episodes += [(faults[0]["time_us"], INFINITY, faults)] if faults else []

        def affects_one_server(faults: list) -> bool | set:
            links = faults[0].get("links", [[faults[0].get("server_id")]])
            return len(faults) == 1 and links and set.intersection(*map(set, links)) - {0}

        self.compound_episodes = [episode for episode in self.episodes if not affects_one_server(episode[2])]


class Checker:
    def __init__(self, record: Any) -> None:
        self.record, self.violations, self.suspicions, self.counts = record, [], [], collections.Counter()
        self.cut_margins_us, self.stalls_us = [], []

    def require(self, condition: Any, promise: Any, describe: Any, room: Any = None, is_certain: bool = True) -> Any:
        self.counts[promise] += 1
        if not condition:
            (self.violations if is_certain else self.suspicions).append(
                (promise, (f"room {room.index}: " if room else "") + describe())
            )
        return condition

    def check_history(self, room: Any) -> None:
        entry_hashes, state_hashes = {}, {}
        for session in [room.replay] * bool(room.replay) + room.sessions:
            name, confirmations = f"session {session['id']}", session["confirmations"]
            for promise, text in session["errors"]:
                self.require(False, promise, lambda: f"{name}: {text}", room)
            differing = [frame for frame, text, _ in confirmations if text != room.frames[frame]]
            self.counts["frames"] += len(confirmations)
            self.require(not differing, "B1", lambda: f"{name} has other inputs in frames {differing[:5]}", room)
            differing = [
                index
                for index, value in session["entry_hashes"].items()
                if entry_hashes.setdefault(index, value) != value
            ]
            self.require(not differing, "B1", lambda: f"{name} received other entries at {differing[:5]}", room)
            differing = [
                frame for frame, _, value in confirmations if value and state_hashes.setdefault(frame, value) != value
            ]
            self.require(not differing, "G10", lambda: f"{name} has other states after frames {differing[:5]}", room)
            end_frame = session["first_frame"] + len(confirmations)
            self.require(
                [item[0] for item in confirmations] == list(range(session["first_frame"], end_frame)),
                "B4",
                lambda: f"{name} has a gap",
                room,
            )
            self.require(
                session["metadata"] == room.body.get("metadata", "") or not confirmations,
                "C16",
                lambda: f"{name} has other metadata",
                room,
            )
            if room.replay:
                frame_count = len(room.replay["confirmations"])
                self.require(
                    max([end_frame] + [item[0] + 1 for item in session["receipts"][-1:]]) <= frame_count,
                    "B8",
                    lambda: f"{name} has frames that the replay lacks",
                    room,
                )
                if session["state"] == "Ended":
                    self.require(
                        (end_frame, session["history_hash"]) == (frame_count, room.replay["history_hash"]),
                        "G11",
                        lambda: f"{name} has another end",
                        room,
                    )

    def check_inputs(self, room: Any) -> None:
        for seats in room.groups:
            reopen_frames = [
                frame
                for _, frame, _, text in room.entries
                if text.startswith("Reopened") and parse_seats(text) == seats
            ]
            for frame, text in room.frames.items():
                generation = bisect.bisect(reopen_frames, frame)
                for seat in seats:
                    if (value := get_slot(text, seat))[0] != "-":
                        samples = room.sample_times_us.get((frame, seat, value), [])
                        self.require(
                            any(sample[1] == generation or not room.replay for sample in samples),
                            "B3",
                            lambda: (
                                f"frame {frame} has input {value} for seat {seat}, which generation {generation} did not send"
                            ),
                            room,
                        )

    def find_last_sample_us(self, room: Any, frame: int) -> Any:
        text = room.frames.get(frame, "")
        return max(
            min(room.sample_times_us.get((frame, seat, get_slot(text, seat)), [(0, 0)]))[0]
            for seat in range(room.body["seat_count"])
        )

    def check_majority(self, room: Any) -> None:
        for session in room.sessions:
            for frame, server_id, read_us, _ in session["receipts"]:
                # The time of a signal is taken before it is sent, and that of a cut once it holds.
                for kind, tolerance_us in (("cut", 0), ("alone", 20_000)):
                    intervals = self.record.intervals[kind, server_id]
                    index = bisect.bisect(intervals, [read_us, 0]) - 1
                    if index >= 0 and read_us < intervals[index][1]:
                        margin_us = self.find_last_sample_us(room, frame) - intervals[index][0]
                        self.cut_margins_us += [margin_us] * (kind == "cut")
                        self.require(
                            margin_us <= tolerance_us,
                            "B2",
                            lambda: (
                                f"server {server_id} sent frame {frame} with an input from {margin_us} us "
                                f"after its isolation at {self.record.format_time(intervals[index][0])}"
                            ),
                            room,
                        )

    def check_commands(self, room: Any) -> None:
        logged = collections.defaultdict(list)
        for frame, text in sorted(room.frames.items()):
            for position, (seat, label, byte_count) in enumerate(command.split(":") for command in text.split("|")[1:]):
                logged[label].append((frame, position, int(seat), int(byte_count)))
        sent = {call["body"]["payload"]: (-1, len(call["body"]["payload"])) for call in room.list_calls("command")}
        sent.update(
            (label, (seat, byte_count))
            for session in room.players
            for _, seat, label, byte_count in session["commands"]
        )
        for label, uses in logged.items():
            self.require(
                [use[2:] for use in uses] == [sent.get(label)],
                "A12" if uses[0][2] < 0 else "C15",
                lambda: f"command {label} is in {uses}",
                room,
            )
        for session in room.players if room.replay else []:
            positions = [logged[label][0] if label in logged else (INFINITY,) for _, _, label, _ in session["commands"]]
            self.require(
                positions == sorted(positions),
                "C15",
                lambda: f"session {session['id']} has its commands at {positions}",
                room,
            )
            if (INFINITY,) in positions:
                index = positions.index((INFINITY,))
                send_us, seat, label, _ = session["commands"][index]
                later_frames = [
                    frame
                    for frame, sample_seat, time_us, value in session["samples"]
                    if sample_seat == seat
                    and send_us < time_us < room.receive_times_us.get(frame, 0)
                    and frame > (positions[index - 1][0] if index else -1)
                    and get_slot(room.frames.get(frame, ""), seat) == value
                    and frame < session["first_frame"] + len(session["confirmations"])
                ]
                self.require(
                    len(later_frames) * room.tick_us < 4e6,
                    "C15",
                    lambda: f"command {label} is lost, but {len(later_frames)} later inputs are not",
                    room,
                    is_certain=not has_overlap(
                        session["outages"] + self.record.episodes, send_us, session["closed_us"]
                    ),
                )
        for call in room.list_calls("command") if room.replay and room.frames else []:
            frames = [use[0] for use in logged.get(call["body"]["payload"], [])]
            if call["status"] == 201:
                self.require(
                    frames == [call["response"]["frame"]],
                    "A12",
                    lambda: f"{call['key']} got {call['response']}, but is in frames {frames}",
                    room,
                )
            elif call["status"] == 409 and sum(other["key"] == call["key"] for other in room.calls) == 1:
                self.require(
                    not frames,
                    "A12",
                    lambda: (
                        f"the only request for {call['key']} got {get_error_code(call)}, but it is in frames {frames}"
                    ),
                    room,
                )

    def check_presses(self, room: Any) -> None:
        for seats in room.groups:
            sessions = [session for session in room.players if session["seats"] == seats]
            if not all(session["options"].get("press_rate") for session in sessions):
                continue
            pressed = collections.Counter((seat, bit) for session in sessions for _, seat, bit in session["presses"])
            confirmed = collections.Counter(
                (seat, bit)
                for text in room.frames.values()
                for seat in seats
                if text[8 * seat] != "-" and text[8 * seat : 8 * seat + 2] != "00"
                for bit in range(8)
                if int(text[8 * seat : 8 * seat + 2], 16) >> bit & 1
            )
            self.require(
                not confirmed - pressed, "C3", lambda: f"presses (seat, bit) were repeated: {confirmed - pressed}", room
            )

    def list_contacts(self, sessions: Any, must_be_usable: Any) -> Any:
        return merge_intervals(
            interval
            for session in sessions
            for server_id, intervals in session["send_intervals"].items()
            for interval in subtract_intervals(
                intervals,
                [(start - 30_000, end + 300_000) for start, end in self.record.intervals["unusable", int(server_id)]]
                if must_be_usable
                else [],
            )
        )

    def check_reconnect_window(self, room: Any) -> None:
        format_time = self.record.format_time
        for seats, generation in {(tuple(session["seats"]), session["generation"]) for session in room.players}:
            sessions, name = room.list_sessions(list(seats), generation), f"seats {list(seats)} generation {generation}"
            contacts, all_contacts = self.list_contacts(sessions, True), self.list_contacts(sessions, False)
            closure = room.list_closures(list(seats))[generation : generation + 1]
            has_finished = any(session["state"] in ("Ended", "Left", "Killed Ended") for session in sessions)
            has_joined = any(find_event_time(session, "Joined") for session in sessions)
            refusals = [
                (time_us, text)
                for session in sessions
                for time_us, text in session["events"]
                if "SeatExpired" in text or ("RoomEnded" in text and has_joined and not has_finished and not closure)
            ]
            refusals += [
                (room.entry_times_us[index], "Expired")
                for kind, _, index in closure
                if kind == "Expired" and index in room.entry_times_us
            ]
            if refusals:
                refusal_us, text = min(refusals)
                issue_us = min(
                    [call["start_us"] for call in room.list_calls("backfill" if generation else "create")] or [0]
                )
                earlier = (
                    [[issue_us, issue_us]]
                    + [contact for contact in contacts if contact[0] < refusal_us]
                    + [[refusal_us, refusal_us]]
                )
                gap_us = max(later[0] - previous[1] for previous, later in zip(earlier, earlier[1:]))
                self.require(
                    gap_us > room.window_us - 500_000,
                    "G13",
                    lambda: (
                        f"{name}: {text} at {format_time(refusal_us)} after an absence of at most "
                        f"{gap_us} us, window {room.window_us} us"
                    ),
                    room,
                    is_certain=False,
                )
            for previous, later in zip(all_contacts, all_contacts[1:]):
                gap_us = later[0] - previous[1]
                self.counts["returns near the window's end"] += (
                    room.window_us - 1e6 < gap_us <= room.window_us - 500_000
                )
                if (
                    gap_us > room.window_us + 1e6
                    and gap_us - room.measure_pause_us(previous[1], later[0]) > room.window_us + 1e6
                ):
                    has_played = any(
                        time_us > later[0]
                        and get_slot(room.frames.get(frame, ""), seat) == value
                        and frame < (closure[0][1] if closure else INFINITY)
                        for session in sessions
                        for frame, seat, time_us, value in session["samples"]
                    )
                    self.require(
                        not has_played,
                        "G14",
                        lambda: (
                            f"{name} played after an absence of {gap_us} us until {format_time(later[0])}, window {room.window_us} us"
                        ),
                        room,
                    )

    def check_sessions(self, room: Any) -> None:
        for session in room.sessions:
            state, name, seats = (
                session["state"],
                f"session {session['id']} (seats {session['seats']})",
                session["seats"],
            )
            closure = [item[0] for item in room.list_closures(seats)[session["generation"] :][:1]]
            rivals = [other for other in room.list_sessions(seats, session["generation"]) if other is not session]
            self.require(
                not state.startswith("Open"), "G8", lambda: f"{name} never closed: {state}", room, is_certain=False
            )
            self.require(
                not state.startswith("Failed") or "Refused" in state,
                "B10",
                lambda: f"{name}: {state}",
                room,
                is_certain=False,
            )
            self.require(
                seats or not state.startswith("Failed(Refused") or not session["confirmations"],
                "A17",
                lambda: f"{name}: {state}",
                room,
                is_certain=False,
            )
            for refusal, kind in (
                ("SeatExpired", "Expired"),
                ("Kicked", "Kicked"),
                ("SeatLeft", "Left"),
                ("Replaced", None),
            ):
                if refusal in state and room.replay:
                    self.require(
                        closure and kind in (None, closure[0]),
                        "G14",
                        lambda: f"{name}: {state}, but the replay has {closure}",
                        room,
                    )
            if "Superseded" in state:
                self.require(
                    any(other["id"] > session["id"] for other in rivals),
                    "G15",
                    lambda: f"{name} is the newest, but was superseded",
                    room,
                    is_certain=not rivals,
                )
            delay_us = session["spectator_delay_ms"] * 1000
            for frame, _, read_us, _ in session["receipts"] if delay_us else []:
                age_us = read_us - self.find_last_sample_us(room, frame)
                if not self.require(
                    age_us > delay_us - 300_000,
                    "A17",
                    lambda: (
                        f"{name} with a delay of {delay_us} us got frame {frame} "
                        f"{age_us} us after its input, at {self.record.format_time(read_us)}"
                    ),
                    room,
                ):
                    break
        for seats in room.groups:
            for generation, (kind, frame, _) in enumerate(room.list_closures(seats)):
                has_cause = {
                    "Expired": True,
                    "Left": any(find_event_time(session, "Leave") for session in room.list_sessions(seats, generation)),
                    "Kicked": any(
                        call["seats"] == seats and (call["generation"] == generation or not call["body"])
                        for call in room.list_calls("kick")
                    ),
                }[kind]
                self.require(
                    has_cause,
                    "A13",
                    lambda: f"seats {seats} generation {generation}: {kind} at frame {frame} without a request",
                    room,
                )

    def check_api(self, room: Any) -> None:
        format_time, views = self.record.format_time, room.list_calls("get", "end", "kick", status=200)
        for call in room.calls:
            name = f"{call['operation']} on server {call['server_id']} at {format_time(call['start_us'])}"
            self.require(call["status"] != 404, "A9", lambda: f"{name} got 404", room)
            if call["operation"] == "create" and call["status"] not in (0, 503):
                self.require(
                    call["response"].get("room_id") == room.room_id,
                    "A5",
                    lambda: f"{name} got {call['response']}",
                    room,
                )
            earlier = [view["response"] for view in views if view["time_us"] < call["start_us"]]
            has_ended = any(view["state"] == "ended" for view in earlier)
            self.require(
                not (has_ended and get_error_code(call) == "room_not_ended"),
                "A18",
                lambda: f"{name} got room_not_ended after the end",
                room,
            )
            if call["status"] == 200 and "seats" in (view := call["response"]):

                def get_rank(view: Any, seat: Any) -> Any:
                    return (
                        view["seat_generations"][seat],
                        {"unclaimed": 0, "claimed": 1}.get(view["seats"][seat], 2),
                    )

                newer = [
                    other
                    for other in earlier
                    if other["frame_count"] > view["frame_count"]
                    or (other["state"] == "ended") > (view["state"] == "ended")
                    or any(get_rank(other, seat) > get_rank(view, seat) for seat in range(view["seat_count"]))
                ]

                def summarize(view: Any) -> Any:
                    return [view[field] for field in ("state", "frame_count", "seats", "seat_generations")]

                self.require(
                    not newer, "G12", lambda: f"{name} got {summarize(view)} after {summarize(newer[-1])}", room
                )
                self.require(
                    room.receive_times_us.get(view["frame_count"], INFINITY) > call["start_us"],
                    "A8",
                    lambda: f"{name} got frame_count {view['frame_count']}, but a client had the next frame before",
                    room,
                    is_certain=False,
                )
                self.require(
                    all(
                        view[field] == value
                        for field, value in room.body.items()
                        if field in view and field != "features"
                    ),
                    "A8",
                    lambda: f"{name} got other settings",
                    room,
                )
                self.require(
                    call["operation"] != "end" or view["state"] == "ended",
                    "A8",
                    lambda: f"{name} got state {view['state']}",
                    room,
                )
            if call["operation"] == "kick" and call["status"] == 200 and room.replay:
                closure = room.list_closures(call["seats"])[call["generation"] :]
                self.require(
                    closure and closure[0][1] <= call["response"]["frame_count"],
                    "A13",
                    lambda: f"{name} got 200, but the replay has {closure}",
                    room,
                )
            if call["operation"] == "backfill" and call["status"] == 201 and room.replay:
                count = sum(
                    text.startswith("Reopened") and parse_seats(text) == call["seats"] for _, _, _, text in room.entries
                )
                self.require(
                    1 <= call["response"]["generation"] <= count,
                    "A15",
                    lambda: f"{name} got {call['response']}, but the replay has {count} backfills",
                    room,
                )
            if get_error_code(call) == "room_ended" and room.frames:
                self.require(
                    self.find_last_sample_us(room, max(room.frames)) < call["time_us"],
                    "A2",
                    lambda: (
                        f"{name} got room_ended, but the match went on until "
                        f"{format_time(self.find_last_sample_us(room, max(room.frames)))}"
                    ),
                    room,
                )

    def check_result(self, room: Any) -> None:
        if not self.require(room.replay, "A18", lambda: "no replay was served", room, is_certain=False):
            return
        self.require(
            len({call["response"]["digest"] for call in room.list_calls("replay", status=200)}) == 1,
            "A18",
            lambda: "the replays differ",
            room,
        )
        self.require(
            room.list_calls("replay")[-1]["status"] == 200, "A18", lambda: "the replay is no longer served", room
        )
        views = [
            call["response"]
            for call in room.list_calls("get", "end", status=200)
            if call["response"]["state"] == "ended"
        ] + self.feed_views[room.room_id]
        results = [view["result"] for view in views] + [
            call["response"] for call in room.list_calls("result", status=200)
        ]
        self.require(
            self.feed_views[room.room_id] or not self.is_feed_drained, "A21", lambda: "the feed lacks the room", room
        )
        self.require(
            all(result == results[0] for result in results),
            "A18",
            lambda: f"the results differ: {set(map(json.dumps, results))}",
            room,
        )
        if not results:
            return
        result, frame_count, statuses, votes = (
            results[0],
            len(room.replay["confirmations"]),
            {seat: "unclaimed" for seats in room.groups for seat in seats},
            {},
        )
        self.require(
            (result["history_hash"], result["last_frame"])
            == (room.replay["history_hash"], frame_count - 1 if frame_count else None),
            "A19",
            lambda: f"{result} is not the replay's",
            room,
        )
        stop_state = None
        for _, _, _, text in room.entries:
            kind = re.match(r"\w+", text)[0]
            if kind in ("Claimed", "Left", "Expired", "Kicked", "Reopened"):
                statuses.update(
                    (seat, "unclaimed" if kind == "Reopened" else kind.lower()) for seat in parse_seats(text)
                )
                if kind in ("Kicked", "Reopened"):
                    votes.pop(tuple(parse_seats(text)), None)
            elif match := re.search(r'Outcome \{ frame: (\d+), text: "(.*)"', text):
                votes[tuple(parse_seats(text))] = (int(match[1]), match[2])
                self.require(
                    any(
                        find_event_time(session, f"SubmitOutcome {match[1]} {match[2]}")
                        for session in room.players
                        if session["seats"] == parse_seats(text)
                    ),
                    "A16",
                    lambda: f"nobody submitted {text}",
                    room,
                )
            elif kind in ("Stopped", "Ended") and not stop_state:
                holders = [tuple(seats) for seats in room.groups if statuses[seats[0]] == "claimed"]
                stop_state = {
                    "completed": 2 * sum(seats in votes for seats in holders) > len(holders),
                    "requested": bool(room.list_calls("end")),
                    "abandoned": not {"claimed", "unclaimed"} & set(statuses.values()),
                    "frame_limit": frame_count == room.body.get("frame_limit"),
                }
        self.require(
            stop_state[result["end_reason"]] and frame_count <= room.body.get("frame_limit", INFINITY),
            "A4",
            lambda: f"{result['end_reason']} has no cause",
            room,
        )
        self.require(
            all(view["seats"] == [statuses[seat] for seat in sorted(statuses)] for view in views),
            "A8",
            lambda: "the seats are not the replay's",
            room,
        )
        ranking = collections.Counter(votes.values()).most_common() + [(None, 0)] * 2
        winner = ranking[0][0] if ranking[0][1] > ranking[1][1] else (None, None)
        expected = votes and {
            "frame": winner[0],
            "text": winner[1],
            "agreeing_seats": sorted(seat for seats in votes for seat in seats if votes[seats] == winner),
            "differing_seats": sorted(seat for seats in votes for seat in seats if votes[seats] != winner),
            "silent_seats": sorted(
                seat
                for seats in room.groups
                for seat in seats
                if statuses[seat] == "claimed" and tuple(seats) not in votes
            ),
        }
        self.require(
            result["outcome"] == (expected or None),
            "A16",
            lambda: f"outcome {result['outcome']}, expected {expected}",
            room,
        )
        wrong_sessions = [
            session for session in room.players if session["options"].get("desync_frame", INFINITY) < frame_count
        ]
        self.require(
            wrong_sessions or result["checksum_agreement"] != "disagreed",
            "A20",
            lambda: f"equal games got {result}",
            room,
        )
        finishers = [
            session
            for session in room.players
            if session["state"] == "Ended" and statuses[session["seats"][0]] == "claimed"
        ]
        if result["checksum_agreement"] == "agreed":
            self.require(
                len({session in wrong_sessions for session in finishers}) < 2,
                "A20",
                lambda: f"differing games got {result}",
                room,
            )
            for seats in room.groups:
                has_last_frame = any(
                    session["seats"] == seats and session["first_frame"] + len(session["confirmations"]) == frame_count
                    for session in room.players
                )
                self.require(
                    has_last_frame or statuses[seats[0]] != "claimed",
                    "A20",
                    lambda: f"agreed, but seats {seats} never had the last frame",
                    room,
                )
        ended_us = room.entry_times_us.get(room.entries[-1][0], 0)
        for session in finishers:
            last_us = session["receipts"][-1][3] if session["receipts"] else INFINITY
            is_undisturbed = (
                not has_overlap(session["outages"], last_us - 3e6, ended_us)
                and session["started_us"] < last_us - 3e6
                and last_us < ended_us
            )
            if is_undisturbed and not has_overlap(self.record.compound_episodes, last_us - 3e6, ended_us):
                self.require(
                    session["seats"][0] not in result["silent_seats"],
                    "A20",
                    lambda: (
                        f"session {session['id']} was connected at the end "
                        f"({self.record.format_time(ended_us)}), but is silent"
                    ),
                    room,
                    is_certain=False,
                )

    def check_progress(self, room: Any) -> None:
        record, limit_us = self.record, 200_000 + max(room.tick_us, 100_000)
        for session in room.sessions:
            if session["options"].get("loss_rate") or not session["seats"]:
                continue
            for previous, receipt in zip(session["receipts"], session["receipts"][1:]):
                start_us, end_us = previous[2], receipt[2]
                if (
                    end_us - start_us > limit_us / 2
                    and start_us > session["started_us"] + 2e6
                    and not has_overlap(session["outages"], start_us - 1e6, end_us)
                    and not has_overlap(record.compound_episodes, start_us - 1e6, end_us)
                    and not has_overlap(record.worker_stalls, start_us, end_us)
                ):
                    faults = [
                        (
                            fault["fault"],
                            fault.get("server_id") or fault["links"],
                            fault.get("percent"),
                            record.format_time(fault["time_us"]),
                        )
                        for episode in record.episodes
                        if has_overlap([episode], start_us - 1e6, end_us)
                        for fault in episode[2]
                    ]
                    if not any(fault[0] == "loss" for fault in faults):
                        self.require(
                            end_us - start_us <= limit_us,
                            "G16",
                            lambda: (
                                f"session {session['id']} waited {end_us - start_us} us (limit {limit_us:.0f}) for frame "
                                f"{receipt[0]} from {record.format_time(start_us)}, servers {previous[1]} and {receipt[1]}, {faults}"
                            ),
                            room,
                            is_certain=False,
                        )

    def check_steady_state(self, room: Any) -> None:
        """Away from all faults, the room advances, each session keeps up with it, and a player's inputs are confirmed."""
        record, settle_us = self.record, 3e6 + 3 * room.tick_us
        for session in room.sessions if room.receive_times_us else []:
            name, options, delay_us = (
                f"session {session['id']} (seats {session['seats']})",
                session["options"],
                session["spectator_delay_ms"] * 1000,
            )
            rival_times_us = [
                other["started_us"]
                for other in room.list_sessions(session["seats"], session["generation"])
                if other["id"] > session["id"]
            ]
            kick_times_us = [
                call["start_us"]
                for call in room.list_calls("kick")
                if call["seats"] == session["seats"] and call["time_us"] > session["started_us"]
            ]
            end_us = min(
                [
                    session["closed_us"] - 1e6,
                    find_event_time(session, "Leave") or INFINITY,
                    room.progress_times_us[-1] - delay_us - room.tick_us,
                ]
                + rival_times_us
                + kick_times_us
            )
            disturbances = merge_intervals(
                (item[0] - 1e6 - delay_us - 3 * room.tick_us, item[1] + settle_us)
                for item in session["outages"] + record.unavailable_intervals
            )
            join_us = session["started_us"]
            if options.get("snapshot_bytes", 0) > 2000:
                join_us = min(join_us + 18e6, find_event_time(session, "Started") or INFINITY)
            receipt_times_us = {frame: time_us for frame, _, _, time_us in session["receipts"]}
            for start_us, end_us in subtract_intervals(
                [(max(join_us + settle_us, room.progress_times_us[0]), end_us)], disturbances
            ):

                def describe_interval() -> Any:
                    return f"between {record.format_time(start_us)} and {record.format_time(end_us)} {record.describe_faults(start_us)}"

                frames = [frame for frame, time_us in room.receive_times_us.items() if start_us < time_us < end_us]
                self.require(
                    delay_us or room.measure_pause_us(start_us, end_us) < 700_000,
                    "G5",
                    lambda: f"{name}: the room paused {describe_interval()}",
                    room,
                )
                limit_us = delay_us + 1e6 + 3 * room.tick_us
                late_frames = [
                    frame
                    for frame in frames
                    if min(receipt_times_us.get(frame, INFINITY), session["closed_us"] - 500_000)
                    > room.receive_times_us[frame] + limit_us
                ]
                self.require(
                    not late_frames,
                    "G16 lag",
                    lambda: (
                        f"{name} got {len(late_frames)} of {len(frames)} frames over 1 s late {describe_interval()}"
                    ),
                    room,
                    is_certain=False,
                )
                missed_frames = [
                    frame
                    for frame in frames
                    for seat in session["seats"][:1]
                    if room.frames.get(frame, "x" * 128)[8 * seat] == "-"
                ]
                self.require(
                    len(missed_frames) <= 3 + len(frames) * (0.5 if options.get("loss_rate") else 0.1),
                    "G19",
                    lambda: f"{name} missed {len(missed_frames)} of {len(frames)} inputs {describe_interval()}",
                    room,
                    is_certain=False,
                )

    def check_cluster(self) -> None:
        record, format_time = self.record, self.record.format_time
        pauses = collections.defaultdict(list)
        for event in record.list_events("fault"):
            name = f"server {event.get('server_id')} at {format_time(event['time_us'])}"
            self.require(event["fault"] != "exit", "S9", lambda: f"{name} had exited with {event['status']}")
            if event["fault"] == "drained" and event["expects_success"]:
                self.require(
                    event["status"] == 0,
                    "O9",
                    lambda: f"{name}: a drain exited with {event['status']} after {event['duration_us']} us",
                    is_certain=False,
                )
            if event["fault"] == "pause":
                pauses[event["server_id"]].append([event["time_us"], INFINITY])
            elif event["fault"] == "resume":
                pauses[event["server_id"]][-1][1] = event["time_us"]
        for event in record.list_events("settled"):
            self.require(
                event["is_settled"],
                "G17",
                lambda: f"not settled at {format_time(event['time_us'])}: {event['details']}",
                is_certain=False,
            )
        for event in record.list_events("settled")[-1:]:
            self.require(
                not event.get("paused_counts"),
                "O18",
                lambda: f"framelog_paused_rooms is {event['paused_counts']} after the last fault",
                is_certain=False,
            )
        for call in record.list_events("api"):
            name = f"{call['operation']} on server {call['server_id']} at {format_time(call['start_us'])}"
            self.require(
                call["time_us"] - call["start_us"] < 5.2e6
                or has_overlap(pauses[call["server_id"]], call["start_us"] - 1e6, call["time_us"]),
                "A1",
                lambda: f"{name} took {call['time_us'] - call['start_us']} us",
            )
            self.require(
                call["status"] in (0, 200, 201, 404, 409, 429, 503)
                or (call["status"], call["operation"]) == (400, "spectator_token"),
                "A2",
                lambda: f"{name} got {call['response']}",
            )
            self.require(
                not call["response"].get("has_gap"), "A22", lambda: f"{name} has a gap, but no result has expired"
            )
        for event in record.list_events("listing"):
            room_ids = set(event["room_ids"])
            missing = [
                room.index
                for room in record.rooms.values()
                if room.created_us < event["start_us"] and room.room_id not in room_ids
            ]
            self.require(
                not missing and event["room_ids"] == sorted(room_ids),
                "A23",
                lambda: f"the listing at {format_time(event['start_us'])} is unordered or lacks rooms {missing[:9]}",
            )
        returned_ids = set()
        end_times_us = {
            room.room_id: (min(times_us), room.index)
            for room in record.rooms.values()
            if (times_us := [call["time_us"] for call in room.list_calls("replay", status=200)])
        }
        for call in record.list_events("api"):
            if call["operation"] == "feed" and call["status"] == 200:
                returned_ids.update(view["room_id"] for view in call["response"]["rooms"])
                missing = [
                    index
                    for room_id, (end_us, index) in end_times_us.items()
                    if end_us < call["start_us"] - 1e6 and room_id not in returned_ids
                ]
                self.require(
                    not (missing and call["response"]["is_complete"]),
                    "A22",
                    lambda: f"the feed is complete at {format_time(call['start_us'])} without rooms {missing[:9]}",
                )
        for path in glob.glob(f"{record.directory}/server-*.log"):
            lines = [line for line in open(path) if "panicked" in line or "5e5e5e5e" in line or "a1a1a1a1" in line]
            self.require(not lines, "S9", lambda: f"{path.split('/')[-1]}: {lines[0]}")

    def check_record(self) -> Any:
        self.feed_views = collections.defaultdict(list)
        for call in self.record.list_events("api"):
            for view in call["response"].get("rooms", []) if call["operation"] == "feed" else []:
                self.feed_views[view["room_id"]].append(view)
        self.is_feed_drained = any(event["is_complete"] for event in self.record.list_events("feed_drained"))
        for room in self.record.rooms.values():
            for function in (
                self.check_history,
                self.check_inputs,
                self.check_majority,
                self.check_commands,
                self.check_presses,
                self.check_reconnect_window,
                self.check_sessions,
                self.check_api,
                self.check_result,
                self.check_progress,
                self.check_steady_state,
            ):
                function(room)
        self.check_cluster()
        return self


def report_violations(record: Any, line_limit: Any = 6) -> Any:
    checker = Checker(record).check_record()
    print(
        "cluster:",
        {name: value for name, value in record.list_events("cluster")[0].items() if name.endswith("count")},
        "rooms:",
        len(record.rooms),
        "sessions:",
        len(record.list_events("session")),
    )
    print("faults:", dict(collections.Counter(event["fault"] for event in record.list_events("fault"))))
    print(
        "session states:",
        dict(
            collections.Counter(
                session["state"].split(" ")[0] for room in record.rooms.values() for session in room.sessions
            )
        ),
    )
    print("checks:", dict(sorted(checker.counts.items())))
    print(
        f"stalls of the client program over 25 ms: {len(record.worker_stalls)}, longest {max([end - start for start, end in record.worker_stalls] or [0])} us"
    )
    if checker.cut_margins_us:
        print(
            f"frames read from a server after its cut: {len(checker.cut_margins_us)}; newest inputs relative to the cut: {sorted(checker.cut_margins_us)[-3:]} us"
        )
    for title, findings in (("SUSPICION", checker.suspicions), ("VIOLATION", checker.violations)):
        for promise, count in collections.Counter(promise for promise, _ in findings).items():
            for text in [text for other, text in findings if other == promise][:line_limit]:
                print(f"{title} {promise} (of {count}): {text[:420]}")
    print(f"{len(checker.violations)} violations, {len(checker.suspicions)} suspicions")
    return 2 if record.list_events("harness_error") else int(bool(checker.violations))


if __name__ == "__main__":
    sys.exit(report_violations(Record(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 6))
