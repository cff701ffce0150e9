//! One shard of the load: starts rooms and clients when they are due, and dispatches timers, datagrams and responses.

mod backends;
mod prefetch;
mod real_time;
mod room_schedule;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use framelog_client::{DatagramQueue, Session, SessionConfig};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::Token;
use framelog_record::{ClientEvent, ClientInfo, Recorder, RefusalReason, Role, RoomInfo, ShardRecord};
use framelog_scenario::{
    ActionKind, Arrivals, ClientPlan, ClientRole, Impairments, InvalidInputVariant, Link, Quit, RoomPlan, Scenario,
    Size,
};
use rustc_hash::FxHashMap;
use slab::Slab;

pub use self::real_time::RealTimePopulation;
use crate::app::{AppConfig, Outcome};
use crate::client::{Client, ClientIdentity, ClientSetup, Context, SpawnRequest};
use crate::network::{Network, Timer};
use crate::room::Room;
use crate::script::{Script, is_faulty};
use crate::servers::Servers;
use crate::tampering::{Tampering, forge_ended_match_token, forge_other_seat_token};
use crate::{PopulationIo, RoomRequest, SocketId};

/// A match that a pause has delayed is ended through the API this long after the measured time.
const FORCED_END_DELAY_US: u64 = 10_000_000;
/// A datagram that leaves later than this after its arrival time is recorded again, because it lengthens a silence.
const MAX_UNRECORDED_PACKET_LATENESS_US: u64 = 100_000;
/// How long a client with a forged token keeps trying to join.
const INTRUSION_DURATION_US: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct PopulationConfig {
    pub scenario: Arc<Scenario>,
    pub size: Size,
    pub shard_index: usize,
    pub shard_count: usize,
    /// Distinguishes the idempotency keys and session seeds of runs against the same cluster.
    pub run_id: u64,
    /// The client addresses of each server's threads, by server index.
    pub server_addresses: Vec<Vec<SocketAddr>>,
}

/// Counters for a progress display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub live_room_count: u64,
    pub finished_room_count: u64,
    pub client_count: u64,
    /// Confirmed frames handed to a game, summed over clients.
    pub delivered_frame_count: u64,
    /// Knockouts in the finished rooms whose match reached its end.
    pub knockout_count: u64,
    pub presses: crate::PressCounts,
    /// Commands handed to a game, summed over clients.
    pub delivered_command_count: u64,
    /// Of players, and of spectators.
    pub restored_snapshot_counts: [u64; 2],
    pub backfill_count: u64,
}

/// One shard's rooms (see [`Arrivals::select_shard`]), and their clients.
///
/// Call `advance` after each round of `handle_*` calls and at `get_next_deadline_us`, until `is_finished`.
pub struct Population {
    scenario: Arc<Scenario>,
    run_id: u64,
    now_us: u64,
    context: Context,
    /// Keyed by time and room index.
    pending_arrivals: BTreeMap<(u64, u64), RoomRequest>,
    rooms: Slab<Room>,
    clients: Slab<Client>,
    request_room_indices: FxHashMap<u64, u32>,
    next_request_id: u64,
    ended_token: Option<Token>,
    prefetch_batch: prefetch::Batch,
}

impl Population {
    pub fn new(config: PopulationConfig, recorder: Recorder) -> Self {
        let arrivals =
            Arrivals::new(&config.scenario, &config.size).select_shard(config.shard_index, config.shard_count);
        let rooms =
            arrivals.into_iter().map(|arrival| RoomRequest::draw(&config.scenario, &config.size, arrival)).collect();
        Self::with_rooms(config, recorder, rooms)
    }

    /// Returns a population of `rooms`, in place of the shard's equal share.
    pub fn with_rooms(config: PopulationConfig, recorder: Recorder, rooms: Vec<RoomRequest>) -> Self {
        let PopulationConfig { scenario, shard_index, run_id, server_addresses, .. } = config;
        let context = Context {
            network: Network::new(),
            servers: Servers::new(&server_addresses, scenario.derive_stream("client_paths", shard_index as u64)),
            recorder,
            progress: Progress::default(),
            datagrams: DatagramQueue::default(),
            spawn_requests: Vec::new(),
        };
        let mut population = Self {
            scenario,
            run_id,
            now_us: 0,
            context,
            pending_arrivals: BTreeMap::new(),
            rooms: Slab::new(),
            clients: Slab::new(),
            request_room_indices: FxHashMap::default(),
            next_request_id: 0,
            ended_token: None,
            prefetch_batch: prefetch::Batch::default(),
        };
        rooms.into_iter().for_each(|request| population.schedule_arrival(request));
        for end_us in [population.scenario.get_measurement_end_us(), population.scenario.get_drain_end_us()] {
            population.context.network.set_timer(end_us, Timer::Arrival);
        }
        population
    }

    /// Does everything that is due at `now_us`.
    pub fn advance(&mut self, now_us: u64, io: &mut impl PopulationIo) {
        self.now_us = now_us;
        while let Some((due_us, timer)) = self.context.network.timers.pop_due(now_us) {
            if self.handle_timer(due_us, timer, io) && matches!(timer, Timer::Client { .. }) {
                self.context.recorder.record_tick_lateness(now_us, now_us - due_us);
            }
        }
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        self.context.network.timers.get_next_deadline_us()
    }

    /// `now_us` is when the datagram reached the socket; the emulated downlink delays it from then.
    #[inline]
    pub fn handle_datagram(&mut self, now_us: u64, socket_id: SocketId, source: SocketAddr, payload: &[u8]) {
        if let Some(client_index) = self.context.network.find_client_index(socket_id) {
            self.clients[client_index as usize].transmit_downlink(
                now_us,
                socket_id,
                source,
                payload,
                &mut self.context,
            );
        }
    }

    /// `None` is a transport failure.
    pub fn handle_api_response(&mut self, now_us: u64, request_id: u64, response: Option<ApiResponse>) {
        if let Some(room_index) = self.request_room_indices.remove(&request_id) {
            if request_id & backends::BACKEND_REQUEST_FLAG == 0 {
                self.rooms[room_index as usize].handle_response(now_us, response, &mut self.context.recorder);
            } else if let Some(response) = response {
                self.handle_backend_response(now_us, room_index, request_id, response);
            }
            self.schedule_room_wake(room_index, now_us);
        }
    }

    /// Applies the part of a server's impairments that concerns clients, replacing the previous ones. A driver that
    /// filters client packets at the server does not call this.
    pub fn set_impairments(&mut self, server_index: usize, impairments: Impairments) {
        self.context.servers.set_impairments(server_index, impairments);
    }

    pub fn get_progress(&self) -> Progress {
        Progress {
            live_room_count: self.rooms.len() as u64,
            client_count: self.clients.len() as u64,
            ..self.context.progress
        }
    }

    /// Iterates over the sessions of the running apps.
    pub fn get_sessions(&self) -> impl Iterator<Item = &Session> {
        self.clients.iter().filter_map(|(_, client)| client.get_session())
    }

    /// Stops the arrivals, and ends every match through the API as soon as its room exists.
    pub fn end_matches(&mut self, now_us: u64) {
        self.pending_arrivals.clear();
        for room_index in Vec::from_iter(self.rooms.iter().map(|(room_index, _)| room_index)) {
            self.rooms[room_index].forced_end_us = now_us;
            self.schedule_room_wake(room_index as u32, now_us);
        }
    }

    pub fn get_recorder(&self) -> &Recorder {
        &self.context.recorder
    }

    /// Returns true once the measured time is over and all clients are done, or the drain time is over too.
    pub fn is_finished(&self) -> bool {
        let is_idle = self.rooms.is_empty() && !self.context.network.has_open_sockets();
        self.now_us >= if is_idle { self.scenario.get_measurement_end_us() } else { self.scenario.get_drain_end_us() }
    }

    /// Ends the record. Fails only if its event file could not be written.
    pub fn finish(self, now_us: u64) -> std::io::Result<ShardRecord> {
        self.context.recorder.finish(now_us)
    }

    /// Handles a timer at `self.now_us`. Returns false if it is stale.
    #[inline]
    fn handle_timer(&mut self, due_us: u64, timer: Timer, io: &mut impl PopulationIo) -> bool {
        let now_us = self.now_us;
        match timer {
            Timer::Packet { packet_index } => {
                if now_us - due_us > MAX_UNRECORDED_PACKET_LATENESS_US
                    && let Some(client_index) = self.context.network.find_sender(packet_index)
                {
                    let event = ClientEvent::PacketDelayed { lateness_us: now_us - due_us };
                    self.context.recorder.record(now_us, self.clients[client_index as usize].identity.handle, event);
                }
                if let Some(packet) = self.context.network.complete_packet(now_us, packet_index, io) {
                    let client = &mut self.clients[packet.client_index as usize];
                    client.handle_datagram(now_us, packet.datagram, &mut self.context.recorder);
                    client.schedule_wake(now_us, &mut self.context.network);
                }
            }
            Timer::Client { client_index } => {
                if self.clients.get(client_index as usize).is_none_or(|client| client.wake_us != due_us) {
                    return false;
                }
                self.wake_client(client_index, io);
            }
            Timer::Room { room_index } => {
                if self.rooms.get(room_index as usize).is_none_or(|room| room.wake_us != due_us) {
                    return false;
                }
                self.wake_room(room_index, io);
            }
            Timer::Arrival => {
                if let Some(entry) = self.pending_arrivals.first_entry().filter(|entry| entry.key().0 <= now_us) {
                    let request = entry.remove();
                    self.open_room(request);
                }
            }
        }
        true
    }

    fn schedule_arrival(&mut self, request: RoomRequest) {
        let arrival = request.arrival;
        if arrival.time_us < self.scenario.get_measurement_end_us() {
            self.pending_arrivals.insert((arrival.time_us, arrival.room_index), request);
            self.context.network.set_timer(arrival.time_us, Timer::Arrival);
        }
    }

    /// Schedules the new room that `plan.clients[plan_index]` asks for after a refusal, with `probability`.
    fn schedule_requeue(&mut self, room_index: u32, plan_index: usize, probability: f64) {
        let Room { ref plan, leader_preference, .. } = self.rooms[room_index as usize];
        let mut stream = plan.clients[plan_index].stream.derive("requeue", 0);
        if let Some(delay_s) = self.scenario.rooms.requeue_after_s.as_ref().filter(|_| stream.draw_bool(probability)) {
            let time_us = self.now_us + delay_s.sample_s_as_us(&mut stream).max(1000);
            self.schedule_arrival(RoomRequest {
                arrival: plan.arrival.derive_requeued(plan_index, time_us),
                leader_preference,
            });
        }
    }

    fn open_room(&mut self, request: RoomRequest) {
        let plan = RoomPlan::new(&self.scenario, request.arrival);
        let handle = self.context.recorder.open_room(self.now_us, RoomInfo::new(&self.scenario, &plan));
        let forced_end_us = self.scenario.get_measurement_end_us() + FORCED_END_DELAY_US;
        let room_index = self.rooms.insert(Room::new(self.now_us, plan, handle, forced_end_us));
        self.rooms[room_index].leader_preference = request.leader_preference;
        self.schedule_room_wake(room_index as u32, self.now_us);
    }

    fn schedule_room_wake(&mut self, room_index: u32, wake_us: u64) {
        let room = &mut self.rooms[room_index as usize];
        if wake_us < room.wake_us {
            room.wake_us = wake_us;
            self.context.network.set_timer(wake_us, Timer::Room { room_index });
        }
    }

    fn wake_room(&mut self, room_index: u32, io: &mut impl PopulationIo) {
        let room = &mut self.rooms[room_index as usize];
        room.wake_us = u64::MAX;
        if let Some(request) = room.poll_request(self.now_us, self.run_id, &mut self.context.recorder) {
            if room.request_ids.is_empty() && room.plan.is_creation_repeated {
                self.send_request(room_index, request.clone(), io);
            }
            self.send_request(room_index, request, io);
        }
        self.advance_backend(room_index, io);
        while let Some(plan_index) = self.rooms[room_index as usize].poll_join(self.now_us) {
            let room = &self.rooms[room_index as usize];
            let plan = room.plan.clients[plan_index].clone();
            let role = match plan.role {
                ClientRole::Player { seat } => Role::Player { seat },
                ClientRole::Spectator => Role::Spectator,
            };
            let token = room.find_token(plan_index).expect("a join is scheduled only once its token is known").clone();
            self.start_client(room_index, Some(plan_index), &plan, role, &token, io);
        }
        match &self.rooms[room_index as usize] {
            room if room.is_finished() => self.close_room(room_index),
            room => self.schedule_room_wake(room_index, room.get_next_deadline_us()),
        }
    }

    fn send_request(&mut self, room_index: u32, request: ApiRequest, io: &mut impl PopulationIo) {
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        self.rooms[room_index as usize].request_ids.push(request_id);
        self.request_room_indices.insert(request_id, room_index);
        io.send_api_request(request_id, request);
    }

    fn close_room(&mut self, room_index: u32) {
        if self.rooms[room_index as usize].is_refused {
            self.schedule_requeue(room_index, 0, 1.0);
        }
        let room = self.rooms.remove(room_index as usize);
        for request_id in &room.request_ids {
            self.request_room_indices.remove(request_id);
        }
        if let Some(knockout_count) = room.knockout_count {
            self.context.progress.knockout_count += u64::from(knockout_count);
            self.ended_token = room.find_token(0).cloned();
        }
        self.context.progress.finished_room_count += 1;
        self.context.recorder.close_room(self.now_us, room.handle);
    }

    fn start_client(
        &mut self,
        room_index: u32,
        plan_index: Option<usize>,
        plan: &ClientPlan,
        role: Role,
        token: &Token,
        io: &mut impl PopulationIo,
    ) {
        let room = &mut self.rooms[room_index as usize];
        room.client_count += 1;
        let is_faulty = plan.actions.iter().any(is_faulty);
        let info = ClientInfo { role, profile: self.scenario.get_profile(plan.profile_index).0.into(), is_faulty };
        let handle = self.context.recorder.add_client(self.now_us, room.handle, info);
        tracing::debug!(room = %token.room_id, ?role, is_faulty, "{handle:?} starts");
        let app_config = AppConfig {
            token: token.to_string(),
            session_config: SessionConfig {
                prediction_window_frames: self.scenario.client.prediction_window_frames,
                input_delay_frames: self.scenario.client.input_delay_frames,
                ..SessionConfig::default()
            },
            rollback_budget_frames: self.scenario.client.rollback_budget_frames,
            min_snapshot_bytes: self.scenario.rooms.snapshot_bytes.unwrap_or(0) as usize,
            is_light: self.scenario.rooms.is_light(&room.plan.arrival),
            has_presses: self.scenario.client.has_presses,
            commands_per_s: self.scenario.rooms.commands_per_s,
            input_changes_per_s: plan.input_changes_per_s,
            input_model: plan.input_model,
            is_saving_enabled: plan.actions.iter().any(|action| matches!(action.kind, ActionKind::AppRestart { .. })),
        };
        let entry = self.clients.vacant_entry();
        let identity = ClientIdentity { client_index: entry.key() as u32, room_index, plan_index, handle };
        let link = Link::new(&self.scenario, plan);
        room.min_delays.include_link(&link);
        let setup = ClientSetup {
            link,
            script: Script::new(plan, token.settings.tick_hz),
            tampering: is_faulty
                .then(|| Tampering::new(token.settings.input_bytes, plan.stream.derive("tampering", 0))),
            app_config,
            run_id: self.run_id,
            socket_id: self.context.network.open_socket(&identity, plan.public_ip_key, io),
        };
        entry
            .insert(Client::new(self.now_us, identity, plan, setup))
            .schedule_wake(self.now_us, &mut self.context.network);
    }

    #[inline]
    fn wake_client(&mut self, client_index: u32, io: &mut impl PopulationIo) {
        let client = &mut self.clients[client_index as usize];
        let outcome = client.wake(self.now_us, &mut self.context, io);
        let identity = client.identity;
        while let Some(request) = self.context.spawn_requests.pop() {
            self.spawn_client(identity, request, io);
        }
        if let Some(outcome) = outcome {
            self.remove_client(identity, outcome, io);
        }
    }

    /// Starts a client on another device with the token of `parent`, or with a forgery of it.
    fn spawn_client(
        &mut self,
        parent: ClientIdentity,
        request: SpawnRequest,
        io: &mut impl PopulationIo,
    ) -> Option<()> {
        let room = &mut self.rooms[parent.room_index as usize];
        let seat = parent.plan_index?;
        let token = room.find_token(seat)?;
        let (role, token, end_us) = match request {
            SpawnRequest::Duplicate { end_us } => (Role::Duplicate { seat }, token.clone(), end_us),
            SpawnRequest::Intruder { .. } if self.now_us < room.next_intrusion_us => return None,
            SpawnRequest::Intruder { variant } => {
                let token = match variant {
                    InvalidInputVariant::OtherSeat => forge_other_seat_token(token)?,
                    _ => forge_ended_match_token(token, self.ended_token.as_ref()),
                };
                room.next_intrusion_us = self.now_us + INTRUSION_DURATION_US;
                (Role::Intruder, token, room.next_intrusion_us)
            }
        };
        let quit = Quit { time_us: end_us, is_silent: true };
        self.start_other_device(parent.room_index, seat, role, &token, Some(quit), io);
        Some(())
    }

    /// Starts a client with the network profile of the first player of `seat`, and without its actions.
    fn start_other_device(
        &mut self,
        room_index: u32,
        seat: usize,
        role: Role,
        token: &Token,
        quit: Option<Quit>,
        io: &mut impl PopulationIo,
    ) {
        let parent_plan = &self.rooms[room_index as usize].plan.clients[seat];
        let mut stream = parent_plan.stream.derive("spawn", quit.map_or(0, |quit| quit.time_us));
        let plan = ClientPlan {
            quit,
            public_ip_key: stream.draw_u64(),
            actions: Vec::new(),
            stream,
            link_stream: stream.derive("link", 0),
            link_start_us: self.now_us,
            ..*parent_plan
        };
        self.start_client(room_index, None, &plan, role, token, io);
    }

    fn remove_client(&mut self, identity: ClientIdentity, outcome: Outcome, io: &mut impl PopulationIo) {
        self.clients.remove(identity.client_index as usize).retire_sockets(&mut self.context.network, io);
        let room = &mut self.rooms[identity.room_index as usize];
        room.client_count -= 1;
        match (outcome, identity.plan_index) {
            (Outcome::Ended { knockout_count }, _) => room.knockout_count = Some(knockout_count),
            (Outcome::Refused(RefusalReason::SeatExpired), Some(plan_index)) => {
                // One room in `seat_count` refusals keeps the number of players right.
                let probability = 1.0 / room.plan.settings.seat_count as f64;
                self.schedule_requeue(identity.room_index, plan_index, probability);
            }
            _ => {}
        }
        self.schedule_room_wake(identity.room_index, self.now_us);
    }
}
