//! A live session. The connection layer lands with the wire protocol.
#![allow(unused_variables)]

use std::net::SocketAddr;

use framelog_protocol::{DatagramQueue, DecodeError, RoomId, RoomSettings, SeatSet};

use crate::{AdvanceReport, ConfigError, Event, Observer, Request, RequestSource, SessionConfig, SessionState};

/// Why a session could not be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    #[error("the token is not valid: {0}")]
    InvalidToken(DecodeError),
    #[error(transparent)]
    InvalidConfig(#[from] ConfigError),
}

/// Why a local input was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InputError {
    #[error("seat {seat} is not a local seat of this session")]
    NotLocalSeat { seat: usize },
    #[error("the input has {actual_bytes} bytes, but the room's input_bytes is {expected_bytes}")]
    WrongSize { actual_bytes: usize, expected_bytes: usize },
}

/// A position in the confirmed history. With the game's state at that frame, a relaunched app continues from it.
#[derive(Clone, Debug)]
pub struct Checkpoint(u32);

impl Checkpoint {
    /// Returns the frame that the game's state must be at: the first frame that a resumed session confirms.
    pub fn get_frame(&self) -> u32 {
        self.0
    }
}

/// One client's participation in one room, without I/O. Times are microseconds on any monotonic clock.
///
/// On a datagram, call `handle_datagram`. On each rendered frame, or at `get_next_deadline_us`, call
/// `add_local_input`, `advance`, `poll_request` until it is empty, `transmit`, and `poll_event` until it is empty.
#[derive(Debug)]
pub struct Session {
    settings: RoomSettings,
}

impl Session {
    /// Joins from frame 0. `random_seed` must be unpredictable and differ for each session.
    pub fn new(token: &str, config: SessionConfig, random_seed: [u8; 32], now_us: u64) -> Result<Self, JoinError> {
        Err(JoinError::InvalidToken(DecodeError::Truncated))
    }

    /// Joins from `checkpoint`. The game's current state must be the confirmed state at `checkpoint.get_frame()`.
    pub fn resume(
        token: &str,
        checkpoint: &Checkpoint,
        config: SessionConfig,
        random_seed: [u8; 32],
        now_us: u64,
    ) -> Result<Self, JoinError> {
        Self::new(token, config, random_seed, now_us)
    }

    pub fn get_room_id(&self) -> RoomId {
        RoomId(0)
    }

    pub fn get_settings(&self) -> &RoomSettings {
        &self.settings
    }

    /// Returns the seats that this session plays; none for a spectator.
    pub fn get_local_seats(&self) -> SeatSet {
        SeatSet::EMPTY
    }

    pub fn get_state(&self) -> SessionState {
        SessionState::Joining
    }

    /// Returns true when the session has ended, left or failed and has nothing more to send. It can then be dropped.
    pub fn is_closed(&self) -> bool {
        false
    }

    /// Sets the input of a local seat for all following ticks, until the next call.
    pub fn add_local_input(&mut self, seat: usize, input: &[u8]) -> Result<(), InputError> {
        Ok(())
    }

    /// Runs the ticks that are due and queues their requests. It may be called at any rate.
    pub fn advance(&mut self, now_us: u64) -> AdvanceReport {
        self.advance_observed(now_us, &mut ())
    }

    pub fn advance_observed(&mut self, now_us: u64, observer: &mut impl Observer) -> AdvanceReport {
        AdvanceReport::default()
    }

    /// Processes a received datagram, decrypting it in place. It can bring `get_next_deadline_us` forward.
    pub fn handle_datagram(&mut self, now_us: u64, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagram_observed(now_us, source, datagram, &mut ());
    }

    pub fn handle_datagram_observed(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        datagram: &mut [u8],
        observer: &mut impl Observer,
    ) {
    }

    /// Appends the datagrams that are due to `datagrams`. Call it after `advance`.
    pub fn transmit(&mut self, now_us: u64, datagrams: &mut DatagramQueue) {
        self.transmit_observed(now_us, datagrams, &mut ());
    }

    pub fn transmit_observed(&mut self, now_us: u64, datagrams: &mut DatagramQueue, observer: &mut impl Observer) {}

    /// Returns when `advance` and `transmit` next have work to do, or `u64::MAX` once the session is closed.
    pub fn get_next_deadline_us(&self) -> u64 {
        u64::MAX
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }

    /// Returns the position after the last [`Request::ConfirmFrame`]. Call it when no request is pending.
    pub fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint(0)
    }

    /// Gives up the local seats for good. Keep calling `transmit` until `is_closed`.
    pub fn leave(&mut self) {}
}

impl RequestSource for Session {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        None
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {}
}
