//! A client that plays the arena with random inputs, its link, and what it measured.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use framelog_arena::{Arena, ArenaGame};
use framelog_client::{
    ActionError, Checkpoint, DatagramQueue, Event, FrameInputs, Observer, Request, RequestSource, SeatInput, SeatSet,
    Session, SessionConfig, Upstream,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// One direction of a client's link.
#[derive(Clone, Debug, Default)]
pub struct Link {
    pub delay_us: u64,
    /// Datagrams to or from these nodes are dropped.
    pub is_blocked: [bool; 3],
    /// Larger datagrams to or from each node are dropped.
    pub mtu_bytes: [Option<usize>; 3],
    /// Every datagram to or from a node whose count is a multiple of this is dropped.
    pub loss_period: Option<u32>,
    /// Datagrams are queued until this time.
    pub hold_until_us: u64,
    /// The bandwidth, in front of a 500 ms tail-drop queue.
    pub kbps: Option<u64>,
    /// If set, only this node's datagrams pass that queue, and it holds only 150 ms.
    pub congested_node_index: Option<usize>,
    pub datagram_counts: [u32; 3],
    pub max_datagram_bytes: usize,
    /// Includes IP and UDP headers.
    pub byte_count: usize,
    busy_until_us: u64,
}

impl Link {
    /// Returns when a datagram to or from node `node_index` arrives, or `None` if it is dropped.
    pub fn transmit(&mut self, now_us: u64, node_index: usize, bytes: &[u8]) -> Option<u64> {
        let wire_bytes = bytes.len() + 28;
        self.datagram_counts[node_index] += 1;
        self.byte_count += wire_bytes;
        self.max_datagram_bytes = self.max_datagram_bytes.max(bytes.len());
        let max_queue_us = match self.congested_node_index {
            None => 500_000,
            Some(index) if index == node_index => 150_000,
            Some(_) => return Some(now_us + self.delay_us),
        };
        let is_too_large = self.mtu_bytes[node_index].is_some_and(|mtu_bytes| wire_bytes > mtu_bytes);
        let is_lost = self.loss_period.is_some_and(|period| self.datagram_counts[node_index].is_multiple_of(period));
        if self.is_blocked[node_index] || is_lost || is_too_large || self.busy_until_us > now_us + max_queue_us {
            return None;
        }
        self.busy_until_us =
            self.busy_until_us.max(now_us) + self.kbps.map_or(0, |kbps| wire_bytes as u64 * 8000 / kbps);
        Some(self.busy_until_us.max(self.hold_until_us) + self.delay_us)
    }
}

/// A further path, which carries a copy of each of a client's datagrams from another address.
#[derive(Clone, Debug)]
pub struct ExtraPath {
    pub address: SocketAddr,
    pub uplink: Link,
    pub downlink: Link,
}

#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub new_frame_count: u32,
    pub confirmed_frame_count: u32,
    /// Confirmed frames in which a local seat has no input.
    pub missed_count: u32,
    pub frozen_count: u32,
    pub rollback_count: u32,
    pub save_count: u32,
    pub simulated_frame_count: u32,
    pub predicted_frame_count: u32,
    /// Rollbacks while the prediction window was full.
    pub frozen_rollback_count: u32,
    pub max_prediction_frames: u32,
    pub max_step_frames: u32,
    /// Rendered frames that simulated no new frame, or more than one.
    pub uneven_step_count: u32,
    /// The new frames of each rendered frame.
    pub step_frames: Vec<u32>,
    pub max_rollback_frames: u32,
    pub max_latency_us: u64,
    total_latency_us: u64,
    /// The latency of the frames in which a roommate's slot changed, which are never deferred.
    pub max_change_latency_us: u64,
    total_change_latency_us: u64,
    change_count: u64,
    other_player_inputs: Vec<Option<Vec<u8>>>,
    pub max_receipt_gap_us: u64,
    pub first_receipt_us: Option<u64>,
    last_receipt_us: Option<u64>,
}

/// A bit of each input's first byte.
pub const PRESS_BIT: u8 = 0x80;

/// How often `PRESS_BIT` was set, by seat.
#[derive(Clone, Debug, Default)]
pub struct PressCounts {
    pub added: [u32; 16],
    pub confirmed: [u32; 16],
}

struct Recorder<'a> {
    now_us: u64,
    local_seats: SeatSet,
    stats: &'a mut Stats,
    sample_times_us: &'a mut BTreeMap<u32, u64>,
}

struct UpstreamEditor<'a>(&'a dyn Fn(&mut Upstream));

impl Observer for UpstreamEditor<'_> {
    fn encode_upstream(&mut self, message: &Upstream<'_>, buffer: &mut Vec<u8>) {
        let mut message = *message;
        self.0(&mut message);
        message.encode(buffer);
    }
}

impl Observer for Recorder<'_> {
    fn on_input_sampled(&mut self, frame: u32, _seat: usize, _input: &[u8]) {
        self.sample_times_us.insert(frame, self.now_us);
    }

    fn on_frame_received(&mut self, _source: SocketAddr, frame: u32, inputs: FrameInputs<'_>) {
        let latency_us = self.sample_times_us.remove(&frame).map_or(0, |sampled_us| self.now_us - sampled_us);
        let gap_us = self.stats.last_receipt_us.replace(self.now_us).map_or(0, |last_us| self.now_us - last_us);
        self.stats.max_latency_us = self.stats.max_latency_us.max(latency_us);
        self.stats.total_latency_us += latency_us;
        let other_player_seats = (0..inputs.get_seat_count()).filter(|seat| !self.local_seats.contains(*seat));
        let other_player_inputs: Vec<_> = other_player_seats
            .map(|seat| if let SeatInput::Input(bytes) = inputs.get_input(seat) { Some(bytes.to_vec()) } else { None })
            .collect();
        // The first frame after a reset of the statistics has nothing to be compared with.
        if !self.stats.other_player_inputs.is_empty() && self.stats.other_player_inputs != other_player_inputs {
            self.stats.max_change_latency_us = self.stats.max_change_latency_us.max(latency_us);
            self.stats.total_change_latency_us += latency_us;
            self.stats.change_count += 1;
        }
        self.stats.other_player_inputs = other_player_inputs;
        self.stats.max_receipt_gap_us = self.stats.max_receipt_gap_us.max(gap_us);
        self.stats.first_receipt_us.get_or_insert(self.now_us);
    }
}

struct DesyncedSession<'a> {
    session: &'a mut Session,
    simulated_command_counts: &'a mut BTreeMap<u32, usize>,
    restored_state: Option<Arena>,
    predicted_input: Option<[u8; 8]>,
    unpredicted_seats: SeatSet,
    /// The numbers of saves and of simulated and predicted frames.
    stats: Stats,
    edit_snapshot: fn(&mut Vec<u8>),
    desync_frame: Option<u32>,
    desync_mask: u64,
    has_checksum: fn(u32) -> bool,
}

impl RequestSource for DesyncedSession<'_> {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        for seat in std::mem::take(&mut self.unpredicted_seats).iter() {
            self.session.set_predicted_input(seat, &self.predicted_input.unwrap()).unwrap();
        }
        let (seat_count, local_seats) = (self.session.get_settings().seat_count, self.session.get_local_seats());
        self.session.poll_request().inspect(|request| match *request {
            Request::AdvanceFrame { frame, inputs } => {
                self.stats.simulated_frame_count += 1;
                self.stats.predicted_frame_count += u32::from(!inputs.get_predicted_seats().is_empty());
                for seat in (0..seat_count).filter(|seat| inputs.is_predicted(*seat)) {
                    assert!(!local_seats.contains(seat));
                    assert!(
                        self.predicted_input.is_none_or(|input| inputs.get_input(seat) == SeatInput::Input(&input))
                    );
                }
                _ = self.simulated_command_counts.insert(frame, inputs.iter_commands().count())
            }
            Request::ConfirmFrame { frame, inputs, .. } => {
                assert_eq!(self.simulated_command_counts.remove(&frame), Some(inputs.iter_commands().count()))
            }
            Request::RestoreSnapshot { state, .. } => self.restored_state = Arena::from_bytes(state, seat_count),
            Request::SaveState { .. } => self.stats.save_count += 1,
            Request::PredictInputs { inputs, .. } => self.unpredicted_seats = inputs.get_predicted_seats(),
            _ => {}
        })
    }

    fn supply_snapshot(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        let mut state = state.to_vec();
        (self.edit_snapshot)(&mut state);
        self.session.supply_snapshot(frame, &state)
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {
        if (self.has_checksum)(frame) {
            let is_desynced = self.desync_frame.is_some_and(|first| frame >= first);
            self.session.report_checksum(frame, checksum ^ if is_desynced { self.desync_mask } else { 0 });
            self.session.retain_state(frame, &[is_desynced.into()]).unwrap();
        }
    }
}

/// Whether a client's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Execution {
    Running,
    /// The game loop stops, and the clock continues.
    Stalled,
    /// The game loop and the clock stop.
    Suspended,
}

pub struct Player {
    pub session: Session,
    pub game: ArenaGame,
    pub address: SocketAddr,
    pub uplink: Link,
    pub downlink: Link,
    pub extra_paths: Vec<ExtraPath>,
    pub socket_buffer: Vec<(SocketAddr, Vec<u8>)>,
    pub execution: Execution,
    /// The game's frame time. Without one, the game runs at the session's deadlines.
    pub render_interval_us: Option<u64>,
    /// A random extra of up to this much on each rendered frame's time.
    pub render_jitter_us: u64,
    /// The time that the game takes to simulate one frame.
    pub frame_cost_us: u64,
    /// A step that takes longer than `render_interval_us` waits for the next multiple of it.
    pub has_vsync: bool,
    pub clock_drift_ppm: i64,
    /// The chance that a tick has a new input.
    pub change_probability: f64,
    /// The chance that a rendered frame sets `PRESS_BIT`. Without one, that bit is as random as the others.
    pub press_probability: Option<f64>,
    pub press_counts: PressCounts,
    /// From this frame on, the game reports wrong checksums.
    pub desync_frame: Option<u32>,
    /// The bits in which those checksums are wrong.
    pub desync_mask: u64,
    /// Whether the game answers the request for a frame's checksum.
    pub has_checksum: fn(u32) -> bool,
    /// Pads or falsifies each serialized state.
    pub edit_snapshot: fn(&mut Vec<u8>),
    /// Changes each message before it is sent.
    pub edit_upstream: Box<dyn Fn(&mut Upstream)>,
    /// What a gateway adds to its datagrams.
    pub gateway_header: Option<framelog_protocol::GatewayHeader>,
    pub stats: Stats,
    pub events: Vec<Event>,
    /// The frame, the seat and the payload of each confirmed command.
    pub commands: Vec<(u32, Option<usize>, Vec<u8>)>,
    /// The number of commands in the latest simulation of each unconfirmed frame.
    simulated_command_counts: BTreeMap<u32, usize>,
    /// The state hash after each confirmed frame.
    pub confirmed_hashes: Vec<(u32, u64)>,
    pub confirmed_state: Arena,
    /// The state in the slot of the latest confirmed frame.
    pub saved_confirmed_state: Arena,
    /// The answer to each request for a prediction.
    pub predicted_input: Option<[u8; 8]>,
    saves_every_state: bool,
    clock_ns: u64,
    next_render_us: u64,
    render_delay_us: u64,
    busy_until_us: u64,
    input: Vec<u8>,
    sample_times_us: BTreeMap<u32, u64>,
    rng: SmallRng,
}

impl Player {
    pub fn new(
        index: usize,
        token: &str,
        config: SessionConfig,
        checkpoint: Option<(Checkpoint, Arena)>,
        now_us: u64,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(now_us + index as u64);
        let session = match &checkpoint {
            Some((checkpoint, _)) => Session::resume(token, checkpoint, config, rng.random(), 0).unwrap(),
            None => Session::new(token, config, rng.random(), 0).unwrap(),
        };
        let settings = *session.get_settings();
        let state = checkpoint.map_or_else(|| Arena::new(settings.seat_count), |(_, state)| state);
        let link = Link { delay_us: 10_000, ..Link::default() };
        Self {
            session,
            game: ArenaGame::new(state.clone(), config.get_slot_count()),
            address: SocketAddr::from(([192, 0, 2, index as u8], rng.random())),
            uplink: link.clone(),
            downlink: link,
            extra_paths: Vec::new(),
            socket_buffer: Vec::new(),
            execution: Execution::Running,
            edit_upstream: Box::new(|_| ()),
            gateway_header: None,
            render_interval_us: None,
            render_jitter_us: 0,
            frame_cost_us: 0,
            has_vsync: false,
            clock_drift_ppm: 0,
            change_probability: 0.2,
            press_probability: None,
            press_counts: PressCounts::default(),
            desync_frame: None,
            desync_mask: 1,
            has_checksum: |_| true,
            edit_snapshot: |_| {},
            stats: Stats::default(),
            events: Vec::new(),
            commands: Vec::new(),
            simulated_command_counts: BTreeMap::new(),
            confirmed_hashes: Vec::new(),
            saved_confirmed_state: state.clone(),
            predicted_input: None,
            saves_every_state: true,
            confirmed_state: state,
            clock_ns: 0,
            next_render_us: 0,
            render_delay_us: 0,
            busy_until_us: 0,
            input: vec![0; settings.input_bytes],
            sample_times_us: BTreeMap::new(),
            rng,
        }
    }

    pub fn set_save_interval(&mut self, interval_frames: u32) {
        self.session.set_save_interval(interval_frames).unwrap();
        self.saves_every_state = false;
    }

    pub fn set_catch_up_budget(&mut self, budget_us: u32) {
        self.session.set_catch_up_budget(budget_us).unwrap();
        self.saves_every_state = false;
    }

    pub fn set_rtt_ms(&mut self, rtt_ms: u64) {
        (self.uplink.delay_us, self.downlink.delay_us) = (rtt_ms * 500, rtt_ms * 500);
    }

    pub fn set_link_up(&mut self, is_up: bool) {
        (self.uplink.is_blocked, self.downlink.is_blocked) = ([!is_up; 3], [!is_up; 3]);
    }

    pub fn add_path(&mut self, rtt_ms: u64) -> &mut ExtraPath {
        let address = SocketAddr::from(([198, 51, 100, self.extra_paths.len() as u8], self.address.port()));
        let link = Link { delay_us: rtt_ms * 500, ..Link::default() };
        self.extra_paths.push(ExtraPath { address, uplink: link.clone(), downlink: link });
        self.extra_paths.last_mut().unwrap()
    }

    pub fn find_downlink(&mut self, address: SocketAddr) -> Option<&mut Link> {
        let extra_path = self.extra_paths.iter_mut().find(|path| path.address == address);
        extra_path.map(|path| &mut path.downlink).or((self.address == address).then_some(&mut self.downlink))
    }

    pub fn change_address(&mut self) {
        self.address.set_port(self.address.port().wrapping_add(1));
    }

    pub fn get_confirmed_frame_count(&self) -> u32 {
        self.confirmed_state.get_frame()
    }

    /// Asserts that each frame with a roommate's change took less than `limit_us`, and no other was deferred for longer
    /// than a 60 Hz tick beyond that.
    #[track_caller]
    pub fn assert_latency_below(&self, limit_us: u64) {
        let stats = &self.stats;
        assert!(stats.max_change_latency_us < limit_us && stats.max_latency_us < limit_us + 16_667, "{stats:?}");
    }

    pub fn get_mean_latency_us(&self) -> u64 {
        self.stats.total_latency_us / u64::from(self.stats.confirmed_frame_count)
    }

    pub fn get_mean_change_latency_us(&self) -> u64 {
        self.stats.total_change_latency_us / self.stats.change_count
    }

    pub fn run(&mut self, now_us: u64, step_us: u64, datagrams: &mut DatagramQueue) {
        if self.execution != Execution::Suspended {
            self.clock_ns += (step_us * 1000).saturating_add_signed(step_us as i64 * self.clock_drift_ppm / 1000);
        }
        let clock_us = self.clock_ns / 1000;
        let is_rendering = self.render_interval_us.is_none() || clock_us >= self.next_render_us + self.render_delay_us;
        if self.execution != Execution::Running || !is_rendering || clock_us < self.busy_until_us {
            return;
        }
        let mut recorder = Recorder {
            now_us,
            local_seats: self.session.get_local_seats(),
            stats: &mut self.stats,
            sample_times_us: &mut self.sample_times_us,
        };
        for (source, mut bytes) in self.socket_buffer.drain(..) {
            self.session.handle_datagram_observed(clock_us, source, &mut bytes, &mut recorder);
        }
        if let Some(interval_us) = self.render_interval_us {
            self.next_render_us += (clock_us - self.next_render_us) / interval_us * interval_us + interval_us;
            self.render_delay_us = self.rng.random_range(0..=self.render_jitter_us);
        } else if clock_us < self.session.get_next_deadline_us() {
            return;
        }
        self.play(now_us, clock_us, datagrams);
    }

    fn play(&mut self, now_us: u64, clock_us: u64, datagrams: &mut DatagramQueue) {
        let local_seats = self.session.get_local_seats();
        for seat in local_seats.iter() {
            let is_changed = self.rng.random_bool(self.change_probability);
            if is_changed {
                self.rng.fill(&mut self.input[..]);
            }
            if let Some(probability) = self.press_probability {
                let is_pressed = self.rng.random_bool(probability);
                self.input[0] = self.input[0] & !PRESS_BIT | if is_pressed { PRESS_BIT } else { 0 };
                self.press_counts.added[seat] += u32::from(is_pressed);
            }
            if is_changed || self.press_probability.is_some() {
                self.session.add_local_input(seat, &self.input).unwrap();
            }
        }
        let mut recorder = Recorder {
            now_us,
            local_seats: self.session.get_local_seats(),
            stats: &mut self.stats,
            sample_times_us: &mut self.sample_times_us,
        };
        let report = self.session.advance_observed(clock_us, &mut recorder);
        let stats = &mut self.stats;
        let was_window_full = self.game.get_state().get_frame() - self.confirmed_state.get_frame()
            == self.session.get_config().prediction_window_frames;
        let mut source = DesyncedSession {
            restored_state: None,
            predicted_input: self.predicted_input,
            unpredicted_seats: SeatSet::EMPTY,
            stats: Stats::default(),
            edit_snapshot: self.edit_snapshot,
            session: &mut self.session,
            simulated_command_counts: &mut self.simulated_command_counts,
            desync_frame: self.desync_frame,
            desync_mask: self.desync_mask,
            has_checksum: self.has_checksum,
        };
        self.game.handle_requests(&mut source, |frame, inputs, state| {
            assert_eq!(frame, self.confirmed_state.get_frame(), "confirmed frames must be consecutive");
            self.confirmed_state.advance(inputs);
            self.saved_confirmed_state.clone_from(state);
            if self.saves_every_state || state.get_frame() == frame + 1 {
                assert_eq!(
                    *state, self.confirmed_state,
                    "the state after frame {frame} differs from an offline replay"
                );
                self.confirmed_hashes.push((frame, state.compute_hash()));
            }
            self.commands.extend(inputs.iter_commands().map(|command| (frame, command.seat, command.payload.to_vec())));
            for (count, input) in self.press_counts.confirmed.iter_mut().zip(inputs.iter()) {
                *count += u32::from(matches!(input, SeatInput::Input(bytes) if bytes[0] & PRESS_BIT != 0));
            }
            stats.confirmed_frame_count += 1;
            stats.missed_count +=
                u32::from(local_seats.iter().any(|seat| matches!(inputs.get_input(seat), SeatInput::Missed(_))));
        });
        stats.save_count += source.stats.save_count;
        stats.simulated_frame_count += source.stats.simulated_frame_count;
        stats.predicted_frame_count += source.stats.predicted_frame_count;
        source.session.report_request_time(self.frame_cost_us as u32 * source.stats.simulated_frame_count);
        if let Some(state) = source.restored_state {
            self.confirmed_state = state;
        }
        assert_eq!(report.frame, self.game.get_state().get_frame());
        let prediction_frames = report.frame - report.confirmed_frame_count;
        assert!(prediction_frames <= self.session.get_config().prediction_window_frames);
        stats.new_frame_count += report.new_frame_count;
        stats.frozen_count += u32::from(report.is_frozen);
        stats.rollback_count += u32::from(report.rollback_depth_frames > 0);
        stats.frozen_rollback_count += u32::from(report.rollback_depth_frames > 0 && was_window_full);
        stats.uneven_step_count += u32::from(report.new_frame_count != 1);
        stats.max_prediction_frames = stats.max_prediction_frames.max(prediction_frames);
        stats.max_step_frames = stats.max_step_frames.max(report.new_frame_count);
        stats.step_frames.push(report.new_frame_count);
        stats.max_rollback_frames = stats.max_rollback_frames.max(report.rollback_depth_frames);
        self.busy_until_us =
            clock_us + self.frame_cost_us * u64::from(report.new_frame_count + report.rollback_depth_frames);
        if let Some(interval_us) = self.render_interval_us.filter(|_| self.has_vsync) {
            self.busy_until_us = self.busy_until_us.next_multiple_of(interval_us);
        }
        self.session.transmit_observed(clock_us, datagrams, &mut UpstreamEditor(&self.edit_upstream));
        self.events.extend(std::iter::from_fn(|| self.session.poll_event()));
    }

    /// Asserts that, over the `frame_count` frames since the statistics were cleared, the player got the room's full
    /// rate without a freeze or a miss.
    #[track_caller]
    pub fn assert_plays_cleanly(&self, frame_count: u32) {
        let stats = &self.stats;
        let tolerance = stats.max_step_frames + 1;
        assert!(stats.confirmed_frame_count.abs_diff(frame_count) <= tolerance, "{stats:?}");
        assert!(stats.new_frame_count.abs_diff(frame_count) <= tolerance, "{stats:?}");
        assert_eq!((stats.missed_count, stats.frozen_count), (0, 0), "{stats:?}");
    }
}
