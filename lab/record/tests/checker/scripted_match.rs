//! The record of one correct four-player match, written without a server or a client, for tests to corrupt.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use framelog_arena::Arena;
use framelog_client::{MissedSeats, SeatSet};
use framelog_record::*;
use framelog_scenario::{RoomArrival, RoomPlan, Scenario};

pub const SECOND_US: u64 = 1_000_000;
pub const SEAT_COUNT: usize = 4;
pub const FRAME_COUNT: u32 = 2400;
pub const LATENCY_US: u64 = 20_000;
/// How long after its link is restored a player receives the backlog.
pub const RECONNECT_US: u64 = 100_000;
const WINDOW_FRAMES: usize = 10;
const END_US: u64 = 70 * SECOND_US;

const SCENARIO: &str = r#"
schema_version = 1
name = "scripted"
duration_s = 45
size.single_machine = { servers = 3, rooms = 2 }
client = { prediction_window_frames = 10, reference_deadline_ms = 90 }
network_mix = { probe = 1.0 }
profiles.probe = { base_rtt_ms = 20 }
pass.gate = { unexplained_room_losses = 0, unanswered_joins = 0, unplanned_server_exits = 0 }

[[room_classes]]
name = "brawl"
share = 1.0
players = 4
tick_hz = 60
input_bytes = 2
match_length_s = 40
"#;

pub fn get_server_address(server_index: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7000 + server_index as u16).into()
}

/// Returns a packet to server 0.
pub fn create_sent_packet(delay_us: Option<u32>) -> ClientEvent<'static> {
    ClientEvent::PacketSent { wire_bytes: 50, delay_us, destination: get_server_address(0) }
}

pub fn get_frame_time_us(frame: u32) -> u64 {
    SECOND_US + u64::from(frame) * SECOND_US / 60
}

/// What happens in a match, all of it within the promises.
#[derive(Clone, Default)]
pub struct Script {
    /// No frame is confirmed in this time. Frames come from server 0 before it, and from server 1 after it.
    pub stall_us: Range<u64>,
    /// The link of seat 3 is down in this time.
    pub absence_us: Range<u64>,
    /// The input of seat 2 is confirmed as late in these frames.
    pub late_frames: Range<u32>,
    /// Latency is 30 ms higher for inputs that are sampled in this time.
    pub slow_us: Range<u64>,
}

#[derive(Clone, Copy)]
pub struct Step {
    pub time_us: u64,
    pub client_index: usize,
    pub event: ClientEvent<'static>,
}

#[derive(Clone)]
pub struct Room {
    pub creation_replies: Vec<CreationReply>,
    /// When the replies arrive and the clients start.
    pub creation_reply_us: u64,
    pub match_length_us: u64,
    pub is_probe: bool,
    pub spectator_count: usize,
    pub end_requested_us: Option<u64>,
    pub roles: Vec<Role>,
    pub steps: Vec<Step>,
}

impl Room {
    pub fn new(script: &Script) -> Self {
        let roles = (0..SEAT_COUNT).map(|seat| Role::Player { seat }).collect();
        let mut room = Self {
            creation_replies: vec![CreationReply::Admitted { room_id: 0xab }],
            creation_reply_us: 0,
            match_length_us: 40 * SECOND_US,
            is_probe: true,
            spectator_count: 0,
            end_requested_us: None,
            roles,
            steps: Vec::new(),
        };
        (0..SEAT_COUNT).for_each(|seat| room.add_step(SECOND_US / 2, seat, ClientEvent::Joined { seat: Some(seat) }));
        let mut arena = Arena::new(SEAT_COUNT);
        let mut confirmed_times_us: Vec<u64> = Vec::new();
        for frame in 0..FRAME_COUNT {
            let unblocked_us =
                confirmed_times_us.len().checked_sub(WINDOW_FRAMES).map_or(0, |index| confirmed_times_us[index]);
            let sampled_us = get_frame_time_us(frame).max(unblocked_us);
            let due_us = sampled_us + LATENCY_US + if script.slow_us.contains(&sampled_us) { 30_000 } else { 0 };
            let confirmed_us = if script.stall_us.contains(&due_us) { script.stall_us.end } else { due_us };
            confirmed_times_us
                .push(confirmed_times_us.last().map_or(confirmed_us, |&last_us| confirmed_us.max(last_us)));
            room.add_frame(script, &mut arena, frame, sampled_us, confirmed_times_us[frame as usize]);
        }
        let ended_us = confirmed_times_us[FRAME_COUNT as usize - 1];
        (0..SEAT_COUNT)
            .for_each(|seat| room.add_step(ended_us, seat, ClientEvent::MatchEnded { frame_count: FRAME_COUNT }));
        for (time_us, seat) in
            (0..ended_us).step_by(10_000).flat_map(|time_us| (0..SEAT_COUNT).map(move |seat| (time_us, seat)))
        {
            let delay_us = (seat != 3 || !script.absence_us.contains(&time_us)).then_some(10_000);
            room.add_step(time_us, seat, create_sent_packet(delay_us));
        }
        if !script.absence_us.is_empty() {
            room.add_step(script.absence_us.start, 3, ClientEvent::AbsenceStarted { kind: AbsenceKind::LinkDown });
            room.add_step(script.absence_us.end, 3, ClientEvent::AbsenceEnded);
        }
        room
    }

    fn add_frame(&mut self, script: &Script, arena: &mut Arena, frame: u32, sampled_us: u64, confirmed_us: u64) {
        let Range { start, end } = script.absence_us;
        let offline_us = start..if start < end { end + RECONNECT_US } else { end };
        let is_absent = offline_us.contains(&sampled_us);
        let bytes: &[u8] = Vec::from_iter((0..SEAT_COUNT).flat_map(|seat| [(frame / 6) as u8, seat as u8])).leak();
        let (late_mask, absent_mask) = (u16::from(script.late_frames.contains(&frame)) << 2, u16::from(is_absent) << 3);
        let inputs = FrameInputs { bytes, late_mask, absent_mask, left_mask: 0 };
        let missed = MissedSeats { late: SeatSet(late_mask), absent: SeatSet(absent_mask), left: SeatSet::EMPTY };
        arena.advance(framelog_client::FrameInputs::new(bytes, 2, missed));
        let source =
            get_server_address(usize::from(!script.stall_us.is_empty() && confirmed_us >= script.stall_us.end));
        for seat in 0..SEAT_COUNT {
            if seat != 3 || !is_absent {
                self.add_step(sampled_us, seat, ClientEvent::InputSampled { frame, bytes: &bytes[2 * seat..][..2] });
                let simulated = ClientEvent::FrameSimulated { frame, rollback_depth: 2, confirmed_frame_count: frame };
                self.add_step(sampled_us, seat, simulated);
            }
            let received_us =
                if seat == 3 && offline_us.contains(&confirmed_us) { offline_us.end } else { confirmed_us };
            self.add_step(received_us, seat, ClientEvent::FrameReceived { frame, inputs, source });
            self.add_step(received_us, seat, ClientEvent::FrameDelivered { frame, inputs });
            self.add_step(received_us, seat, ClientEvent::StateHashed { frame, hash: arena.compute_hash() });
        }
    }

    pub fn add_step(&mut self, time_us: u64, client_index: usize, event: ClientEvent<'static>) {
        self.steps.push(Step { time_us, client_index, event });
    }

    /// Returns the index of the new client.
    pub fn add_client(&mut self, role: Role) -> usize {
        self.roles.push(role);
        self.roles.len() - 1
    }

    /// Replaces everything that the client does from `time_us` on with `event`, if any.
    pub fn stop_client(&mut self, client_index: usize, time_us: u64, event: Option<ClientEvent<'static>>) {
        self.steps.retain(|step| step.client_index != client_index || step.time_us < time_us);
        self.steps.extend(event.map(|event| Step { time_us, client_index, event }));
    }

    /// Returns the receipt of `frame` by seat 0.
    pub fn find_receipt(&self, frame: u32) -> Step {
        let is_match =
            |step: &&Step| matches!(step.event, ClientEvent::FrameReceived { frame: other, .. } if other == frame);
        *self.steps.iter().find(is_match).unwrap()
    }

    fn record_steps(&self, scenario: &Scenario, recorder: &mut Recorder, room_index: u64) {
        let Self { match_length_us, is_probe, spectator_count, .. } = *self;
        let arrival =
            RoomArrival { room_index, class_index: 0, time_us: 0, match_length_us, is_probe, spectator_count };
        let room = recorder.open_room(0, RoomInfo::new(scenario, &RoomPlan::new(scenario, arrival)));
        self.creation_replies
            .iter()
            .for_each(|&reply| recorder.record_creation_reply(self.creation_reply_us, room, reply));
        let add_client = |&role| {
            recorder.add_client(
                self.creation_reply_us,
                room,
                ClientInfo { role, profile: "probe".into(), is_faulty: false },
            )
        };
        let clients: Vec<_> = self.roles.iter().map(add_client).collect();
        let mut steps = self.steps.clone();
        steps.sort_by_key(|step| step.time_us);
        let mut end_requested_us = self.end_requested_us;
        for step in steps {
            if let Some(requested_us) = end_requested_us.take_if(|requested_us| *requested_us <= step.time_us) {
                recorder.record_end_request(requested_us, room);
            }
            recorder.record(step.time_us, clients[step.client_index], step.event);
        }
        recorder.close_room(END_US, room);
    }
}

/// Rooms with their scenario and timeline. Each room has its own shard.
pub struct Run {
    pub scenario: Scenario,
    pub timeline: Timeline,
    pub rooms: Vec<Room>,
}

impl Run {
    /// `tables` is appended to the scenario file.
    pub fn new(scripts: &[Script], tables: &str) -> Self {
        let create_server =
            |index| ServerRecord { client_addresses: vec![get_server_address(index)], ..ServerRecord::default() };
        Self {
            scenario: Scenario::parse(&format!("{SCENARIO}\n{tables}")).unwrap(),
            timeline: Timeline { servers: (0..3).map(create_server).collect(), ..Timeline::default() },
            rooms: scripts.iter().map(Room::new).collect(),
        }
    }

    pub fn from_script(script: Script) -> Self {
        Self::new(&[script], "")
    }

    /// Adds a fault on server 0.
    pub fn add_fault(&mut self, expect: Expectation, time_us: Range<u64>) {
        let (start_us, heal_us) = (time_us.start, Some(time_us.end));
        self.timeline.faults.push(FaultRecord {
            kind: "kill".into(),
            expect,
            targets: vec![0],
            start_us,
            heal_us,
            drops_client_packets: false,
        });
    }

    pub fn check(&self) -> Report {
        self.check_with(|recorder, _| recorder)
    }

    /// `prepare_recorder` gets each shard's recorder and index.
    pub fn check_with(&self, prepare_recorder: impl Fn(Recorder, usize) -> Recorder) -> Report {
        let mut result = ShardResult::default();
        for (index, room) in self.rooms.iter().enumerate() {
            let mut recorder = prepare_recorder(Recorder::new(&self.scenario), index);
            room.record_steps(&self.scenario, &mut recorder, index as u64);
            let shard_result = recorder.finish(END_US).unwrap().evaluate(&self.scenario, &self.timeline);
            result.merge(serde_json::from_str(&serde_json::to_string(&shard_result).unwrap()).unwrap());
        }
        Report::new(&self.scenario, &self.scenario.size.single_machine, &self.timeline, result)
    }
}
