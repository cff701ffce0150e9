//! A live session: the public face of the connections, the clock, the log and the rollback state.

mod actions;
mod addresses;
mod desync;
mod input;
mod local;
mod network;
mod prefetch;
mod simulation;
mod snapshots;
mod ticks;

use std::net::SocketAddr;

use framelog_protocol::{DecodeError, History, InputRunsWriter, Phase, RoomId, RoomSettings, SeatSet, Token};

pub use self::actions::ActionError;
use crate::catch_up_budget::CatchUpBudget;
use crate::checksums::ChecksumQueue;
use crate::clock::TickClock;
use crate::config::MAX_INPUT_DELAY_FRAMES;
use crate::connections::Connections;
use crate::desync_dump::RetainedStates;
use crate::downlink_loss::DownlinkLoss;
use crate::downlink_monitor::DownlinkMonitor;
use crate::downlink_queue::DownlinkQueue;
use crate::event::EventFacts;
use crate::input_delay::InputDelay;
use crate::input_repeats::InputRepeats;
use crate::link_quality::LinkQuality;
use crate::local_inputs::LocalInputs;
use crate::local_room::LocalRoom;
use crate::log::ReceivedLog;
use crate::outbox::Outbox;
use crate::pacing::Playback;
use crate::presses::PressLatch;
use crate::rollback::Rollback;
use crate::seat_events::SeatEvents;
use crate::snapshots::Snapshots;
use crate::{
    Checkpoint, ConfigError, Event, Request, RequestSource, SessionConfig, SessionError, SessionState, Transport,
};

/// Inputs are sampled this far past the newest confirmed frame even when the prediction window is shorter, so that a
/// stall freezes the picture but loses no input.
const MIN_INPUT_QUEUE_US: u64 = 750_000;

/// Why a session could not be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    #[error("the token cannot be read: {0}")]
    InvalidToken(DecodeError),
    #[error(transparent)]
    InvalidConfig(#[from] ConfigError),
    #[error("the checkpoint belongs to room {checkpoint_room_id}, but the token to room {token_room_id}")]
    WrongRoom { checkpoint_room_id: RoomId, token_room_id: RoomId },
}

/// Measurements of a session's connection, for display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkStats {
    /// The smoothed round-trip time without the wait for the next rendered frame, once the match has a schedule.
    pub rtt_us: Option<u64>,
    /// How much earlier than necessary inputs are sent, to cover jitter.
    pub margin_us: u64,
    pub leader: Option<SocketAddr>,
    /// The leader is unreachable, and a follower forwards this session's traffic.
    pub is_relayed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lifecycle {
    Active,
    /// The leave request is repeated until the server confirms it, or `is_leave_overdue`.
    Leaving {
        /// When the first request was sent.
        start_us: Option<u64>,
        /// When the latest message of a replica arrived.
        answer_us: u64,
    },
    Left,
    /// The game has all frames, and the last acknowledgement is yet to be sent.
    Ending,
    Ended,
    Failed(SessionError),
}

/// One client's participation in one room, without I/O. Times are microseconds on a monotonic clock that keeps running
/// while the device sleeps.
///
/// On a datagram, call `handle_datagram`. On each rendered frame, or at `get_next_deadline_us`, call
/// `add_local_input`, `advance`, `poll_request` until it is empty, `transmit`, and `poll_event` until it is empty.
#[derive(Debug)]
pub struct Session {
    settings: RoomSettings,
    config: SessionConfig,
    lifecycle: Lifecycle,
    is_seated: bool,
    /// See `Downstream::declines_copies`.
    are_copies_declined: bool,
    transport: Transport,
    /// The time of the latest `advance`.
    now_us: u64,
    /// The time without progress in the room. Time in which the app did not run is not counted.
    stalled_us: u64,
    /// How many entries of the room's log, received or not, the clock has shown to be no frames.
    other_entry_count: u32,
    /// The time up to which `stalled_us` is counted.
    stall_check_us: u64,
    /// The interval before the latest `advance` was too long to be a rendered frame.
    was_suspended: bool,
    last_round_us: u64,
    next_round_us: u64,
    /// When confirmed frames are next handed to a game that no tick drives.
    next_playback_us: u64,
    clock: TickClock,
    playback: Playback,
    local_inputs: LocalInputs,
    presses: PressLatch,
    input_delay: InputDelay,
    rollback: Rollback,
    connections: Connections,
    checksums: ChecksumQueue,
    runs_writer: InputRunsWriter,
    input_repeats: InputRepeats,
    downlink_loss: DownlinkLoss,
    downlink_monitor: DownlinkMonitor,
    downlink_queue: DownlinkQueue,
    reported_facts: EventFacts,
    seat_events: SeatEvents,
    link_quality: LinkQuality,
    outbox: Option<Box<Outbox>>,
    /// Takes the place of the servers in a local session.
    local_room: Option<Box<LocalRoom>>,
    snapshots: Option<Box<Snapshots>>,
    retained_states: Option<Box<RetainedStates>>,
    catch_up_budget: Option<CatchUpBudget>,
    /// The latest `advance` may have left due frames for the next.
    is_step_limited: bool,
    log: ReceivedLog,
}

impl Session {
    /// Joins from frame 0. `random_seed` must be unpredictable and differ for each session.
    pub fn new(token: &str, config: SessionConfig, random_seed: [u8; 32], now_us: u64) -> Result<Self, JoinError> {
        Self::create(token.parse().map_err(JoinError::InvalidToken)?, None, config, random_seed, now_us)
    }

    /// Joins from `checkpoint`. The game's current state must be the confirmed state at `checkpoint.get_frame()`.
    pub fn resume(
        token: &str,
        checkpoint: &Checkpoint,
        config: SessionConfig,
        random_seed: [u8; 32],
        now_us: u64,
    ) -> Result<Self, JoinError> {
        let token: Token = token.parse().map_err(JoinError::InvalidToken)?;
        let has_other_settings =
            checkpoint.history.as_ref().is_some_and(|history| *history.get_settings() != token.settings);
        if token.room_id != checkpoint.room_id || has_other_settings {
            return Err(JoinError::WrongRoom { checkpoint_room_id: checkpoint.room_id, token_room_id: token.room_id });
        }
        let mut session = Self::create(token, checkpoint.history.clone(), config, random_seed, now_us)?;
        session.log.receipt = checkpoint.receipt;
        checkpoint
            .snapshot_state
            .iter()
            .for_each(|state| session.rollback.restore_snapshot(checkpoint.get_frame(), state));
        session.connections.restore_replica_addresses(&checkpoint.replica_addresses);
        Ok(session)
    }

    fn create(
        token: Token,
        history: Option<History>,
        config: SessionConfig,
        random_seed: [u8; 32],
        now_us: u64,
    ) -> Result<Self, JoinError> {
        config.validate()?;
        let (settings, seats) = (token.settings, token.grant.get_seats());
        let log = ReceivedLog::new(history);
        let window_frames = if seats.is_empty() { 0 } else { config.prediction_window_frames };
        let queue_frames = window_frames.max(settings.count_frames(MIN_INPUT_QUEUE_US) + 2) + MAX_INPUT_DELAY_FRAMES;
        Ok(Self {
            settings,
            config,
            lifecycle: Lifecycle::Active,
            // A log with the end needs nothing from a server.
            is_seated: log.has_ended(),
            are_copies_declined: false,
            transport: Transport::Udp,
            now_us,
            stalled_us: 0,
            other_entry_count: 0,
            stall_check_us: now_us,
            was_suspended: false,
            last_round_us: now_us,
            next_round_us: now_us,
            next_playback_us: now_us,
            clock: TickClock::new(settings, window_frames + config.input_delay_frames),
            playback: Playback::new(now_us),
            local_inputs: LocalInputs::new(seats, settings.input_bytes, queue_frames),
            presses: PressLatch::default(),
            input_delay: InputDelay::new(config.input_delay_frames),
            rollback: Rollback::new(&settings, log.get_frame_count(), window_frames, !seats.is_empty()),
            connections: Connections::new(token, random_seed, now_us),
            checksums: ChecksumQueue::default(),
            runs_writer: InputRunsWriter::default(),
            input_repeats: InputRepeats::default(),
            downlink_loss: DownlinkLoss::default(),
            downlink_monitor: DownlinkMonitor::default(),
            downlink_queue: DownlinkQueue::default(),
            reported_facts: EventFacts::default(),
            seat_events: SeatEvents::default(),
            link_quality: LinkQuality::default(),
            outbox: None,
            local_room: None,
            snapshots: None,
            retained_states: None,
            catch_up_budget: None,
            is_step_limited: false,
            log,
        })
    }

    pub fn get_room_id(&self) -> RoomId {
        self.connections.get_token().room_id
    }

    pub fn get_settings(&self) -> &RoomSettings {
        &self.settings
    }

    /// Returns the received part of the room's log, once its first entry has arrived.
    pub fn get_history(&self) -> Option<&History> {
        self.log.get_history()
    }

    pub fn get_config(&self) -> &SessionConfig {
        &self.config
    }

    /// Returns the seats that this session plays; none for a spectator.
    pub fn get_local_seats(&self) -> SeatSet {
        self.local_inputs.get_seats()
    }

    pub fn get_state(&self) -> SessionState {
        match self.lifecycle {
            Lifecycle::Leaving { .. } | Lifecycle::Left => SessionState::Left,
            Lifecycle::Ending | Lifecycle::Ended => SessionState::Ended,
            Lifecycle::Failed(error) => SessionState::Failed(error),
            Lifecycle::Active if !self.is_seated => SessionState::Joining,
            Lifecycle::Active if self.is_interrupted() => SessionState::Interrupted,
            Lifecycle::Active if self.is_catching_up() => SessionState::CatchingUp,
            Lifecycle::Active if self.log.get_phase() == Phase::Waiting => SessionState::Waiting,
            Lifecycle::Active => SessionState::Playing,
        }
    }

    pub fn get_network_stats(&self) -> NetworkStats {
        NetworkStats {
            rtt_us: self.link_quality.get_rtt_us(),
            margin_us: self.clock.get_margin_us() as u64,
            leader: self.connections.get_leader(),
            is_relayed: self.connections.is_relayed(),
        }
    }

    /// Returns true when the session has ended, left or failed and has nothing more to send. It can then be dropped.
    pub fn is_closed(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Left | Lifecycle::Ended | Lifecycle::Failed(_))
    }

    fn is_spectator(&self) -> bool {
        self.get_local_seats().is_empty()
    }

    fn is_interrupted(&self) -> bool {
        self.is_seated
            && !self.log.has_ended()
            && self.connections.is_interrupted(self.now_us)
            && self.local_room.is_none()
    }

    /// Returns when `advance` and `transmit` next have work to do, or `u64::MAX` once the session is closed.
    pub fn get_next_deadline_us(&self) -> u64 {
        match self.lifecycle {
            _ if self.is_closed() => u64::MAX,
            _ if self.local_room.is_some() => self.find_local_deadline_us().unwrap_or(self.now_us),
            _ if self.connections.is_reply_due() => self.now_us,
            Lifecycle::Active => {
                self.next_round_us.min(self.get_next_step_us()).min(self.get_next_transfer_us()).max(self.now_us)
            }
            _ => self.next_round_us,
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        if self.reported_facts.has_joined
            && self.reported_facts.outcome.is_none()
            && !self.has_backlog()
            && let Some((seat, change)) =
                self.log.get_history().and_then(|history| self.seat_events.poll_change(history))
        {
            return Some(Event::SeatChanged { seat, change });
        }
        let desync = self.log.get_history().and_then(History::get_desync);
        let current = EventFacts {
            unreachable_cause: self.find_unreachable_cause(),
            transport: self.transport,
            has_joined: self.is_seated,
            has_started: self.reported_facts.has_started
                || (self.is_seated && (self.log.get_phase() == Phase::Running || self.log.get_frame_count() > 0)),
            leader: self.connections.get_leader(),
            is_interrupted: match self.lifecycle {
                Lifecycle::Active => self.is_interrupted(),
                _ => self.reported_facts.is_interrupted,
            },
            // The end of a paused match is no resumption, and a catch-up passes the pauses of the past.
            is_paused: match self.log.has_all_frames() || self.has_backlog() {
                true => self.reported_facts.is_paused,
                false => self.log.is_paused(),
            },
            desync: desync.map(|desync| Event::Desync { frame: desync.frame, minority_seats: desync.minority }),
            outcome: match self.lifecycle {
                Lifecycle::Ending | Lifecycle::Ended => Some(Event::Ended { frame_count: self.log.get_frame_count() }),
                Lifecycle::Failed(error) => Some(Event::Failed(error)),
                _ => None,
            },
        };
        self.reported_facts.poll_difference(&current)
    }

    /// Returns the position of the state in the last [`Request::ConfirmFrame`]'s slot. Call it when no request is pending.
    pub fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint {
            room_id: self.get_room_id(),
            receipt: self.log.receipt,
            replica_addresses: self.connections.get_replica_addresses().clone(),
            history: self.rollback.get_saved_history(&self.log.queue).cloned(),
            snapshot_state: self.rollback.get_snapshot_state().map(Box::from),
        }
    }

    /// Gives up the local seats for good. Keep calling `transmit` until `is_closed`.
    pub fn leave(&mut self) {
        if self.lifecycle == Lifecycle::Active {
            self.leave_local_room();
            self.next_round_us = self.now_us;
            self.lifecycle = match self.is_departure_pending() {
                true => Lifecycle::Leaving { start_us: None, answer_us: 0 },
                false => Lifecycle::Left,
            };
        }
    }
}

impl RequestSource for Session {
    #[inline]
    fn poll_request(&mut self) -> Option<Request<'_>> {
        self.rollback.requests.poll()
    }

    fn supply_snapshot(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        self.store_snapshot(frame, state)
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {
        if frame < self.rollback.get_confirmed_frame_count() && !self.is_spectator() {
            self.checksums.push(frame, checksum);
            if self.lifecycle == Lifecycle::Active && self.rollback.has_requested_last_checksum() {
                self.next_round_us = self.now_us;
            }
        }
    }
}
