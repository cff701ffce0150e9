//! One player's or spectator's device: an app, a clock, a socket and a link, changed by a script.

use std::net::SocketAddr;

use framelog_client::DatagramQueue;
use framelog_protocol::prefetch;
use framelog_record::{ClientEvent, ClientHandle, MAX_UNRECORDED_JITTER_US, Recorder};
use framelog_scenario::{
    Action, ActionKind, ClientPlan, Delivery, Direction, FaultDirection, IP_UDP_HEADER_BYTES, InvalidInputVariant,
    Link, RandomStream,
};

use crate::app::{App, AppConfig, Outcome, SavedGame};
use crate::clock::Clock;
use crate::network::{Datagram, Network, Timer};
use crate::observer::ClientLog;
use crate::script::{Script, Step, find_absence_kind};
use crate::servers::Servers;
use crate::tampering::Tampering;
use crate::{PopulationIo, Progress, SocketId};

/// How many datagrams the socket of a stopped process holds, which is about Linux's default.
const SOCKET_BUFFER_DATAGRAM_COUNT: usize = 256;
/// The duration of a game loop iteration when the session has more work at once, as in a catch-up.
const MIN_ITERATION_US: u64 = 250;
/// A client that is online for longer than this must have tried every address family.
const MAX_BRIEF_RETURN_US: u64 = 500_000;
const MAX_CLOCK_ORIGIN_US: u64 = 1 << 40;
/// The number of levels of pointers that [`Client::prefetch`] follows.
pub(crate) const PREFETCH_DEPTH_COUNT: usize = 4;

/// What a client is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// [`Client::transmit_downlink`]
    Downlink,
    /// [`Client::handle_datagram`]
    Datagram,
    /// [`Client::wake`]
    Tick,
    /// Each of them, except for the record.
    All,
}

/// The state that all clients of a shard share.
pub(crate) struct Context {
    pub network: Network,
    pub servers: Servers,
    pub recorder: Recorder,
    pub progress: Progress,
    pub datagrams: DatagramQueue,
    /// Requests of the client that is running, for the population to carry out.
    pub spawn_requests: Vec<SpawnRequest>,
}

/// A further client that uses a player's token.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SpawnRequest {
    Duplicate { end_us: u64 },
    Intruder { variant: InvalidInputVariant },
}

/// Where a client belongs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClientIdentity {
    pub client_index: u32,
    pub room_index: u32,
    /// The index in the room's plan, or `None` for a client that another one spawned.
    pub plan_index: Option<usize>,
    pub handle: ClientHandle,
}

/// The parts from which a client is assembled.
pub(crate) struct ClientSetup {
    pub link: Link,
    pub script: Script,
    pub tampering: Option<Tampering>,
    pub app_config: AppConfig,
    /// Varies the session seeds and nothing else.
    pub run_id: u64,
    pub socket_id: SocketId,
}

/// The state that only behaviors use, kept apart from what every tick touches.
struct ScriptState {
    script: Script,
    app_config: AppConfig,
    saved_game: Option<SavedGame>,
    stream: RandomStream,
    run_id: u64,
    public_ip_key: u64,
    running_clock_rate: f64,
    suspend_count: u32,
    restart_count: u32,
    /// When the latest absence ended.
    absence_end_us: Option<u64>,
    /// The previous path during the overlap of a network switch.
    old_path: Option<(SocketId, Link)>,
    buffered_datagrams: Vec<(SocketAddr, Vec<u8>, u64)>,
}

/// A second address, from which a copy of each datagram arrives. It shares the loss of the client's link.
#[derive(Clone, Copy)]
struct SecondPath {
    socket_id: SocketId,
    added_delay_us: i32,
    drops_replies: bool,
}

pub(crate) struct Client {
    pub identity: ClientIdentity,
    /// The deadline of the one timer that counts; other timers for this client are stale.
    pub wake_us: u64,
    next_step_us: u64,
    /// `None` while the app restarts.
    app: Option<App>,
    clock: Clock,
    link: Link,
    /// The delay of the latest datagram that the downlink did not drop.
    downlink_delay_us: u64,
    socket_id: SocketId,
    /// Identifies the client to faults that affect a fraction of all clients.
    fault_key: u64,
    /// The number of suspensions and hitches that currently stop the game loop.
    stop_count: u32,
    copy_count: u32,
    second_path: Option<SecondPath>,
    tampering: Option<Box<Tampering>>,
    state: Box<ScriptState>,
}

impl Client {
    /// Creates a client whose app has just started.
    pub fn new(now_us: u64, identity: ClientIdentity, plan: &ClientPlan, setup: ClientSetup) -> Self {
        let ClientSetup { link, script, tampering, app_config, run_id, socket_id } = setup;
        let mut stream = plan.stream.derive("device", 0);
        let running_clock_rate = 1.0 + plan.clock_drift_ppm / 1e6;
        let mut client = Self {
            identity,
            wake_us: u64::MAX,
            next_step_us: script.get_next_step_us(),
            app: None,
            clock: Clock::new(now_us, stream.draw_below(MAX_CLOCK_ORIGIN_US), running_clock_rate),
            link,
            downlink_delay_us: 0,
            socket_id,
            fault_key: plan.link_stream.derive("fault_key", 0).draw_u64(),
            stop_count: 0,
            copy_count: 1,
            second_path: None,
            tampering: tampering.map(Box::new),
            state: Box::new(ScriptState {
                script,
                app_config,
                saved_game: None,
                stream,
                run_id,
                public_ip_key: plan.public_ip_key,
                running_clock_rate,
                suspend_count: 0,
                restart_count: 0,
                absence_end_us: None,
                old_path: None,
                buffered_datagrams: Vec::new(),
            }),
        };
        client.start_app(now_us);
        client
    }

    fn start_app(&mut self, now_us: u64) {
        let state = &mut *self.state;
        let input_stream = RandomStream::new(state.stream.draw_u64());
        let session_stream = RandomStream::new(state.stream.draw_u64()).derive_index(state.run_id);
        let local_us = self.clock.get_local_us(now_us);
        self.app = Some(App::new(&state.app_config, state.saved_game.as_ref(), input_stream, session_stream, local_us));
    }

    fn open_log<'a>(&self, now_us: u64, recorder: &'a mut Recorder) -> ClientLog<'a> {
        ClientLog { recorder, handle: self.identity.handle, now_us }
    }

    /// Prefetches what `work` uses at `depth` pointers from the client. It reads what the previous depth requested.
    #[inline]
    pub fn prefetch(&self, work: Work, depth: usize, context: &Context) {
        if depth == 0 {
            prefetch(&self.identity);
            prefetch(&self.socket_id);
            prefetch(&self.fault_key);
            prefetch(&self.downlink_delay_us);
            prefetch(&self.clock);
        }
        match (work, depth) {
            (Work::Downlink, 0) => return self.link.prefetch(Direction::Downlink),
            (Work::Downlink, _) => return,
            (Work::Tick, 0) => self.link.prefetch(Direction::Uplink),
            (Work::All, 0) => prefetch(&self.link),
            (Work::Tick | Work::All, 1) => context.network.prefetch_socket(self.socket_id),
            (Work::Tick | Work::All, 2) => context.network.prefetch_nat_entries(self.socket_id),
            _ => {}
        }
        match (depth.checked_sub(1), &self.app) {
            (None, app) => prefetch(app),
            (Some(recorder_depth), Some(app)) => {
                if work != Work::All {
                    context.recorder.prefetch(self.identity.handle, recorder_depth, work == Work::Datagram);
                }
                app.prefetch(work != Work::Datagram, depth);
            }
            (Some(_), None) => {}
        }
    }

    /// Sends a datagram that reached `socket_id` down the client's link.
    #[inline]
    pub fn transmit_downlink(
        &mut self,
        now_us: u64,
        socket_id: SocketId,
        source: SocketAddr,
        payload: &[u8],
        context: &mut Context,
    ) {
        // This loss is not recorded, because it excuses no stall.
        if socket_id != self.socket_id
            && self.second_path.is_some_and(|path| path.socket_id == socket_id && path.drops_replies)
        {
            return;
        }
        let Some(delivery) =
            self.draw_downlink_delivery(now_us, socket_id, source, payload.len(), &mut context.servers)
        else {
            return self.open_log(now_us, &mut context.recorder).record(ClientEvent::DownlinkDropped);
        };
        let delay_us = delivery.arrival_us - now_us;
        let added_us = delay_us.saturating_sub(std::mem::replace(&mut self.downlink_delay_us, delay_us));
        if added_us > MAX_UNRECORDED_JITTER_US {
            let added_us = u32::try_from(added_us).unwrap_or(u32::MAX);
            self.open_log(now_us, &mut context.recorder).record(ClientEvent::DownlinkHeld { added_us });
        }
        context.network.enqueue_packet(now_us, Direction::Downlink, socket_id, source, payload, delivery);
    }

    #[inline]
    fn draw_downlink_delivery(
        &mut self,
        now_us: u64,
        socket_id: SocketId,
        source: SocketAddr,
        payload_bytes: usize,
        servers: &mut Servers,
    ) -> Option<Delivery> {
        let added_us = servers.filter_packet(source, FaultDirection::Outbound, self.fault_key, payload_bytes)?;
        let is_current =
            socket_id == self.socket_id || self.second_path.is_some_and(|path| path.socket_id == socket_id);
        let link = if is_current { &mut self.link } else { &mut self.state.old_path.as_mut()?.1 };
        let delivery = link.transmit(Direction::Downlink, now_us, payload_bytes)?;
        Some(Delivery { arrival_us: delivery.arrival_us + added_us, ..delivery })
    }

    /// Hands the app a datagram that has crossed the downlink.
    #[inline]
    pub fn handle_datagram(&mut self, now_us: u64, datagram: Datagram, recorder: &mut Recorder) {
        let mut log = self.open_log(now_us, recorder);
        let Some(app) = &mut self.app else { return };
        if self.stop_count == 0 {
            app.handle_datagram(self.clock.get_local_us(now_us), datagram, &mut log);
        } else if self.state.buffered_datagrams.len() < SOCKET_BUFFER_DATAGRAM_COUNT {
            self.state.buffered_datagrams.push((datagram.source, datagram.payload.to_vec(), datagram.enqueued_us));
        }
    }

    /// Sets the client's timer to its next deadline, but not before `earliest_us`, unless the timer is earlier already.
    #[inline]
    pub fn schedule_wake(&mut self, earliest_us: u64, network: &mut Network) {
        let app_deadline_us = match &self.app {
            Some(app) if app.is_closed() => earliest_us,
            Some(app) if self.stop_count == 0 => self.clock.get_scenario_us(app.get_next_deadline_us()),
            _ => u64::MAX,
        };
        let wake_us = app_deadline_us.max(earliest_us).min(self.next_step_us);
        if wake_us < self.wake_us {
            self.wake_us = wake_us;
            network.set_timer(wake_us, Timer::Client { client_index: self.identity.client_index });
        }
    }

    /// Takes the scripted steps that are due and runs the game loop. Returns the outcome if the client is done.
    #[inline]
    pub fn wake(&mut self, now_us: u64, context: &mut Context, io: &mut impl PopulationIo) -> Option<Outcome> {
        self.wake_us = u64::MAX;
        if now_us >= self.next_step_us && self.take_due_steps(now_us, context, io) {
            return Some(Outcome::Quit);
        }
        let mut log = self.open_log(now_us, &mut context.recorder);
        let mut earliest_us = now_us + 1;
        if let Some(app) = self.app.as_mut().filter(|_| self.stop_count == 0) {
            let (local_us, tampering) = (self.clock.get_local_us(now_us), self.tampering.as_deref_mut());
            app.run_game_loop(local_us, tampering, &mut context.datagrams, &mut context.progress, &mut log);
            let closed_outcome = app.is_closed().then(|| app.outcome.unwrap_or(Outcome::Aborted));
            if app.get_next_deadline_us() <= local_us {
                earliest_us = now_us + MIN_ITERATION_US;
            }
            self.transmit_uplink(now_us, context, io);
            if closed_outcome.is_some() {
                return closed_outcome;
            }
        }
        self.schedule_wake(earliest_us, &mut context.network);
        None
    }

    /// Returns whether the next absence follows the end of the previous one within `MAX_BRIEF_RETURN_US`.
    fn is_in_brief_return(&self) -> bool {
        self.state
            .absence_end_us
            .is_some_and(|end_us| self.state.script.has_absence_start_by(end_us + MAX_BRIEF_RETURN_US))
    }

    #[inline]
    fn transmit_uplink(&mut self, now_us: u64, context: &mut Context, io: &impl PopulationIo) {
        for (destination, payload) in context.datagrams.iter() {
            context.network.refresh_nat_entry(now_us, self.socket_id, destination);
            // P5 counts only datagrams that reach a replica. Outside a brief return, a datagram without a route is
            // recorded as delivered, so that a client that fails to race the addresses is not excused as offline.
            let is_lost_return = !io.has_route(self.socket_id, destination) && self.is_in_brief_return();
            for _ in 0..self.copy_count {
                let delivery = self.link.transmit(Direction::Uplink, now_us, payload.len()).and_then(|delivery| {
                    let servers = &mut context.servers;
                    let added_us =
                        servers.filter_packet(destination, FaultDirection::Inbound, self.fault_key, payload.len())?;
                    Some(Delivery { arrival_us: delivery.arrival_us + added_us, ..delivery })
                });
                let wire_bytes = (payload.len() + IP_UDP_HEADER_BYTES) as u32;
                let delay_us = delivery
                    .filter(|_| !is_lost_return)
                    .map(|delivery| u32::try_from(delivery.arrival_us - now_us).unwrap_or(u32::MAX));
                let event = ClientEvent::PacketSent { wire_bytes, delay_us, destination };
                context.recorder.record(now_us, self.identity.handle, event);
                if let Some(delivery) = delivery {
                    context.network.enqueue_packet(
                        now_us,
                        Direction::Uplink,
                        self.socket_id,
                        destination,
                        payload,
                        delivery,
                    );
                    if let Some(SecondPath { socket_id, added_delay_us, .. }) = self.second_path {
                        let arrival_us = delivery.arrival_us.saturating_add_signed(added_delay_us.into()).max(now_us);
                        let (network, delivery) = (&mut context.network, Delivery { arrival_us, ..delivery });
                        network.refresh_nat_entry(now_us, socket_id, destination);
                        network.enqueue_packet(now_us, Direction::Uplink, socket_id, destination, payload, delivery);
                    }
                }
            }
        }
        context.datagrams.clear();
    }

    pub fn get_session(&self) -> Option<&framelog_client::Session> {
        self.app.as_ref().map(App::get_session)
    }

    pub fn retire_sockets(&mut self, network: &mut Network, io: &mut impl PopulationIo) {
        self.retire_old_path(network, io);
        self.retire_second_path(network, io);
        network.retire_socket(self.socket_id, io);
    }

    fn retire_second_path(&mut self, network: &mut Network, io: &mut impl PopulationIo) {
        self.second_path.take().into_iter().for_each(|path| network.retire_socket(path.socket_id, io));
    }

    fn retire_old_path(&mut self, network: &mut Network, io: &mut impl PopulationIo) {
        if let Some((socket_id, _)) = self.state.old_path.take() {
            network.retire_socket(socket_id, io);
        }
    }

    /// Moves to a new port, and to a new IP address if `has_new_ip`. Returns the previous socket, still open.
    fn switch_socket(&mut self, has_new_ip: bool, network: &mut Network, io: &mut impl PopulationIo) -> SocketId {
        if has_new_ip {
            self.state.public_ip_key = self.state.stream.draw_u64();
        }
        let socket_id = network.open_socket(&self.identity, self.state.public_ip_key, io);
        std::mem::replace(&mut self.socket_id, socket_id)
    }

    fn replace_socket(&mut self, has_new_ip: bool, network: &mut Network, io: &mut impl PopulationIo) {
        let old_socket_id = self.switch_socket(has_new_ip, network, io);
        network.retire_socket(old_socket_id, io);
    }

    /// Returns true if the client has quit and sends nothing more.
    #[cold]
    fn take_due_steps(&mut self, now_us: u64, context: &mut Context, io: &mut impl PopulationIo) -> bool {
        while let Some(step) = self.state.script.pop_due_step(now_us) {
            match step {
                _ if self.app.as_ref().is_some_and(|app| app.outcome.is_some()) => {}
                Step::End(action) => self.end_action(now_us, action, context, io),
                Step::Start(action) => self.start_action(now_us, action, context, io),
                Step::SaveGame => {
                    self.state.saved_game = self.app.as_ref().and_then(App::save_game).or(self.state.saved_game.take());
                }
                Step::Quit { is_silent } => {
                    self.open_log(now_us, &mut context.recorder).record(ClientEvent::Quit);
                    match self.app.as_mut().filter(|_| !is_silent && self.stop_count == 0) {
                        Some(app) => app.leave(),
                        None => return true,
                    }
                }
            }
        }
        self.next_step_us = self.state.script.get_next_step_us();
        let state = &mut *self.state;
        self.clock.set_rate(now_us, if state.suspend_count > 0 { 0.0 } else { state.running_clock_rate });
        if self.stop_count == 0 {
            for (source, mut payload, enqueued_us) in std::mem::take(&mut state.buffered_datagrams) {
                self.handle_datagram(
                    now_us,
                    Datagram { source, payload: &mut payload, enqueued_us },
                    &mut context.recorder,
                );
            }
        }
        false
    }

    fn start_action(&mut self, now_us: u64, action: Action, context: &mut Context, io: &mut impl PopulationIo) {
        let mut log = self.open_log(now_us, &mut context.recorder);
        if let Some(event_index) = action.event_index.filter(|_| !matches!(action.kind, ActionKind::ExtraLoss { .. })) {
            log.record(ClientEvent::Selected { event_index });
        }
        if let Some(kind) = find_absence_kind(action.kind) {
            log.record(ClientEvent::AbsenceStarted { kind });
        }
        match action.kind {
            ActionKind::NatRebind => {
                log.record(ClientEvent::Rebound);
                self.replace_socket(false, &mut context.network, io);
            }
            ActionKind::SecondPath { added_delay_us, drops_replies } => {
                self.retire_second_path(&mut context.network, io);
                let socket_id = context.network.open_socket(&self.identity, self.state.public_ip_key, io);
                self.second_path = Some(SecondPath { socket_id, added_delay_us, drops_replies });
            }
            ActionKind::NetworkSwitch { .. } => {
                log.record(ClientEvent::Rebound);
                self.retire_old_path(&mut context.network, io);
                let old_socket_id = self.switch_socket(true, &mut context.network, io);
                self.state.old_path = Some((old_socket_id, self.link.clone_current_path()));
            }
            ActionKind::Suspend { .. } => {
                self.stop_count += 1;
                self.state.suspend_count += 1;
            }
            ActionKind::FrameHitch => self.stop_count += 1,
            ActionKind::AppRestart { .. } => {
                self.app = None;
                self.state.restart_count += 1;
                self.state.buffered_datagrams.clear();
            }
            ActionKind::DuplicateSession => {
                context.spawn_requests.push(SpawnRequest::Duplicate { end_us: action.end_us })
            }
            ActionKind::FastClock { rate_multiplier } => self.state.running_clock_rate *= rate_multiplier,
            ActionKind::ResendStorm { copy_count } => self.copy_count = copy_count,
            ActionKind::StuckAck => self.tampering.iter_mut().for_each(|tampering| tampering.is_ack_stuck = true),
            ActionKind::InvalidInput {
                variant: variant @ (InvalidInputVariant::OtherSeat | InvalidInputVariant::TokenOfEndedMatch),
            } => context.spawn_requests.push(SpawnRequest::Intruder { variant }),
            ActionKind::InvalidInput { variant } => {
                self.tampering.iter_mut().for_each(|tampering| tampering.pending_variant = Some(variant));
            }
            // The link applies these.
            ActionKind::Disconnect { .. }
            | ActionKind::OneWayOutage { .. }
            | ActionKind::ExtraLoss { .. }
            | ActionKind::RouteChange { .. }
            | ActionKind::SelectiveLag => {}
            // A session is given only a monotonic clock, so it cannot observe a step of the wall clock.
            ActionKind::ClockStep { .. } => {}
        }
    }

    fn end_action(&mut self, now_us: u64, action: Action, context: &mut Context, io: &mut impl PopulationIo) {
        let mut log = self.open_log(now_us, &mut context.recorder);
        match action.kind {
            ActionKind::SecondPath { .. } => self.retire_second_path(&mut context.network, io),
            ActionKind::NetworkSwitch { .. } => self.retire_old_path(&mut context.network, io),
            ActionKind::Suspend { .. } => {
                self.stop_count -= 1;
                self.state.suspend_count -= 1;
            }
            ActionKind::FrameHitch => self.stop_count -= 1,
            ActionKind::AppRestart { .. } => {
                self.state.restart_count -= 1;
                if self.state.restart_count == 0 {
                    let next_frame = self.state.saved_game.as_ref().map_or(0, SavedGame::get_frame);
                    log.record(ClientEvent::Restarted { next_frame });
                    self.replace_socket(false, &mut context.network, io);
                    self.start_app(now_us);
                }
            }
            _ => {}
        }
        if let ActionKind::Disconnect { has_new_address: true } | ActionKind::Suspend { has_new_address: true } =
            action.kind
        {
            self.replace_socket(true, &mut context.network, io);
        }
        if find_absence_kind(action.kind).is_some() {
            log.record(ClientEvent::AbsenceEnded);
            self.state.absence_end_us = Some(now_us);
        }
    }
}
