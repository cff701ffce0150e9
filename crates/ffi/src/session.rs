//! One handle type for every kind of session, so that a game needs one loop.

use std::ffi::{CString, c_char};
use std::io::Write;
use std::net::SocketAddr;

#[cfg(feature = "udp")]
use framelog_client::UdpSession;
use framelog_client::{
    DatagramQueue, Event, MissedSeats, ReplaySession, Request, RequestSource, SeatChange, SeatSet, Session,
    SyncTestSession,
};

use crate::boundary::{Error, Result, convert_to_c_string};
use crate::{
    FramelogAdvanceReport, FramelogBytes, FramelogDatagram, FramelogEvent, FramelogEventKind, FramelogFailure,
    FramelogInfo, FramelogRequest, FramelogRequestKind, FramelogState, FramelogStats, FramelogStatus,
};

/// A live session whose clock and datagrams the caller provides.
pub(crate) struct ManualSession {
    pub session: Session,
    pub now_us: u64,
    datagrams: DatagramQueue,
    polled_count: usize,
    /// The NUL-terminated destination of the datagram last polled.
    destination: Vec<u8>,
    received_datagram: Vec<u8>,
    lookup_host: CString,
}

impl ManualSession {
    pub fn new(session: Session) -> Self {
        let datagrams = DatagramQueue::default();
        Self {
            session,
            now_us: 0,
            datagrams,
            polled_count: 0,
            destination: Vec::new(),
            received_datagram: Vec::new(),
            lookup_host: CString::default(),
        }
    }

    pub fn handle_datagram(&mut self, source: SocketAddr, payload: &[u8]) {
        payload.clone_into(&mut self.received_datagram);
        self.session.handle_datagram(self.now_us, source, &mut self.received_datagram);
    }

    pub fn poll_lookup(&mut self) -> Option<*const c_char> {
        self.lookup_host = convert_to_c_string(self.session.poll_lookup()?);
        Some(self.lookup_host.as_ptr())
    }

    pub fn poll_datagram(&mut self) -> Option<FramelogDatagram> {
        if self.polled_count == self.datagrams.len() {
            self.datagrams.clear();
            self.polled_count = 0;
            self.session.transmit(self.now_us, &mut self.datagrams);
        }
        let (destination, payload) = self.datagrams.iter().nth(self.polled_count)?;
        self.polled_count += 1;
        self.destination.clear();
        write!(self.destination, "{destination}\0").ok()?;
        Some(FramelogDatagram { destination: self.destination.as_ptr().cast(), payload: payload.into() })
    }
}

pub(crate) enum Core {
    #[cfg(feature = "udp")]
    Udp(Box<UdpSession>),
    Manual(Box<ManualSession>),
    Replay(Box<ReplaySession>),
    SyncTest {
        session: Box<SyncTestSession>,
        seat_count: u32,
        input_bytes: u32,
        frame_count: u32,
    },
}

impl Core {
    pub fn find_live_session(&mut self) -> Option<&mut Session> {
        match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => Some(session),
            Self::Manual(manual) => Some(&mut manual.session),
            Self::Replay(_) | Self::SyncTest { .. } => None,
        }
    }

    pub fn get_live_session(&mut self) -> Result<&mut Session> {
        self.find_live_session().ok_or_else(|| build_unsupported_error("a live session"))
    }

    pub fn get_replay_session(&mut self) -> Result<&mut ReplaySession> {
        match self {
            Self::Replay(session) => Ok(session),
            _ => Err(build_unsupported_error("a session from a replay or a segment")),
        }
    }

    pub fn get_manual_session(&mut self) -> Result<&mut ManualSession> {
        match self {
            Self::Manual(manual) => Ok(manual),
            _ => Err(build_unsupported_error("a session from framelog_session_create")),
        }
    }

    #[cfg(feature = "udp")]
    pub fn get_udp_session(&mut self) -> Result<&mut UdpSession> {
        match self {
            Self::Udp(session) => Ok(session),
            _ => Err(build_unsupported_error("a session from framelog_session_connect")),
        }
    }

    pub fn get_request_source(&mut self) -> &mut dyn RequestSource {
        match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => session.as_mut(),
            Self::Manual(manual) => &mut manual.session,
            Self::Replay(session) => session.as_mut(),
            Self::SyncTest { session, .. } => session.as_mut(),
        }
    }

    pub fn add_local_input(&mut self, seat: usize, input: &[u8]) -> Result<()> {
        let result = match self {
            Self::SyncTest { session, .. } => session.add_local_input(seat, input),
            _ => self.get_live_session()?.add_local_input(seat, input),
        };
        result.map_err(Error::from_argument)
    }

    pub fn set_press_mask(&mut self, mask: &[u8]) -> Result<()> {
        let result = match self {
            Self::SyncTest { session, .. } => session.set_press_mask(mask),
            _ => self.get_live_session()?.set_press_mask(mask),
        };
        result.map_err(Error::from_argument)
    }

    pub fn submit_outcome(&mut self, frame: u32, outcome: &str) -> Result<()> {
        Ok(match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => session.submit_outcome(frame, outcome),
            _ => self.get_live_session()?.submit_outcome(frame, outcome),
        }?)
    }

    pub fn advance(&mut self) -> Result<FramelogAdvanceReport> {
        Ok(match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => session.advance().into(),
            Self::Manual(manual) => manual.session.advance(manual.now_us).into(),
            Self::Replay(session) => session.advance(1).into(),
            Self::SyncTest { session, frame_count, .. } => {
                session.advance().map_err(|error| Error::new(FramelogStatus::SyncTestFailed, error))?;
                *frame_count += 1;
                let confirmed_frame_count = session.get_confirmed_frame_count();
                FramelogAdvanceReport {
                    frame: *frame_count,
                    confirmed_frame_count,
                    new_frame_count: 1,
                    ..Default::default()
                }
            }
        })
    }

    pub fn get_info(&self) -> FramelogInfo {
        let describe_live = |session: &Session| {
            let slot_count = session.get_config().get_slot_count();
            (session.get_room_id(), *session.get_settings(), session.get_local_seats(), slot_count)
        };
        let (room_id, settings, local_seats, slot_count) = match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => describe_live(session),
            Self::Manual(manual) => describe_live(&manual.session),
            Self::Replay(session) => (session.get_room_id(), *session.get_settings(), SeatSet::EMPTY, 1),
            &Self::SyncTest { ref session, seat_count, input_bytes, .. } => {
                let local_seats = SeatSet::from_count(seat_count as usize).0.into();
                let slot_count = session.get_slot_count() as u32;
                return FramelogInfo { seat_count, input_bytes, local_seats, slot_count, ..Default::default() };
            }
        };
        FramelogInfo {
            room_id: room_id.0,
            seat_count: settings.seat_count as u32,
            tick_hz: settings.tick_hz,
            input_bytes: settings.input_bytes as u32,
            local_seats: local_seats.0.into(),
            slot_count: slot_count as u32,
        }
    }

    pub fn get_stats(&self) -> FramelogStats {
        let describe_live = |session: &Session, now_us: u64| {
            let network = session.get_network_stats();
            let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
            FramelogStats {
                state: session.get_state().into(),
                is_closed: session.is_closed().into(),
                rtt_us: network.rtt_us.map_or(0, narrow),
                margin_us: narrow(network.margin_us),
                next_tick_delay_us: narrow(session.get_next_deadline_us().saturating_sub(now_us)),
            }
        };
        match self {
            #[cfg(feature = "udp")]
            Self::Udp(session) => describe_live(session, session.get_now_us()),
            Self::Manual(manual) => describe_live(&manual.session, manual.now_us),
            Self::Replay(session) if session.has_ended() => {
                FramelogStats { state: FramelogState::Ended, is_closed: 1, ..Default::default() }
            }
            Self::Replay(_) | Self::SyncTest { .. } => {
                FramelogStats { state: FramelogState::Playing, ..Default::default() }
            }
        }
    }
}

fn build_unsupported_error(requirement: &str) -> Error {
    Error::new(FramelogStatus::Unsupported, format_args!("this function needs {requirement}"))
}

/// A live session, a replay or a synctest.
pub struct FramelogSession {
    pub(crate) core: Core,
    pub(crate) is_poisoned: bool,
    inputs: Vec<u8>,
    event_text: CString,
    checkpoint: Vec<u8>,
    pub(crate) replay: Vec<u8>,
    pub(crate) desync_dump: Option<Vec<u8>>,
    /// The seat and the payload of each command of the request last polled.
    pub(crate) commands: Vec<(Option<usize>, Box<[u8]>)>,
    /// The state and the predicted seats of that request.
    pub(crate) snapshot: Option<Box<[u8]>>,
    pub(crate) predicted_seats: SeatSet,
}

impl FramelogSession {
    pub(crate) fn new(core: Core) -> Self {
        Self {
            core,
            is_poisoned: false,
            inputs: Vec::new(),
            event_text: CString::default(),
            checkpoint: Vec::new(),
            replay: Vec::new(),
            desync_dump: None,
            commands: Vec::new(),
            snapshot: None,
            predicted_seats: SeatSet::EMPTY,
        }
    }

    #[deny(clippy::wildcard_enum_match_arm, reason = "a new variant needs a C counterpart")]
    pub(crate) fn poll_request(&mut self) -> Option<FramelogRequest> {
        self.snapshot = None;
        let (kind, frame, slot, inputs) = match self.core.get_request_source().poll_request()? {
            Request::SaveState { frame, slot } => (FramelogRequestKind::SaveState, frame, slot, None),
            Request::LoadState { frame, slot } => (FramelogRequestKind::LoadState, frame, slot, None),
            Request::AdvanceFrame { frame, inputs } => (FramelogRequestKind::AdvanceFrame, frame, 0, Some(inputs)),
            Request::ConfirmFrame { frame, inputs, slot } => {
                (FramelogRequestKind::ConfirmFrame, frame, slot, Some(inputs))
            }
            Request::ReportChecksum { frame, slot } => (FramelogRequestKind::ReportChecksum, frame, slot, None),
            Request::SerializeState { frame, slot } => (FramelogRequestKind::SerializeState, frame, slot, None),
            Request::RestoreSnapshot { frame, state } => {
                self.snapshot = Some(state.into());
                (FramelogRequestKind::RestoreSnapshot, frame, 0, None)
            }
            Request::PredictInputs { frame, inputs } => (FramelogRequestKind::PredictInputs, frame, 0, Some(inputs)),
            request => unreachable!("{request:?} has no FramelogRequestKind"),
        };
        let commands = inputs.iter().flat_map(|inputs| inputs.iter_commands());
        self.commands = commands.map(|command| (command.seat, command.payload.into())).collect();
        self.predicted_seats = inputs.map_or(SeatSet::EMPTY, |inputs| inputs.get_predicted_seats());
        let missed = inputs.map_or_else(MissedSeats::default, |inputs| inputs.get_missed_seats());
        if let Some(inputs) = inputs {
            // The bytes of a missed seat are unspecified in the core. Zeroing them keeps a game that reads them in sync.
            inputs.get_bytes().clone_into(&mut self.inputs);
            let input_bytes = self.inputs.len() / inputs.get_seat_count();
            missed.get_all().iter().for_each(|seat| self.inputs[seat * input_bytes..][..input_bytes].fill(0));
        }
        Some(FramelogRequest {
            kind,
            frame,
            slot: slot as u32,
            late_seats: missed.late.0.into(),
            absent_seats: missed.absent.0.into(),
            left_seats: missed.left.0.into(),
            inputs: inputs.map_or(std::ptr::null(), |_| self.inputs.as_ptr()),
        })
    }

    #[deny(clippy::wildcard_enum_match_arm, reason = "a new variant needs a C counterpart")]
    pub(crate) fn poll_event(&mut self) -> Option<FramelogEvent> {
        let build_event =
            |kind| FramelogEvent { kind, frame: 0, seats: 0, failure: FramelogFailure::None, text: c"".as_ptr() };
        Some(match self.core.find_live_session()?.poll_event()? {
            Event::Joined => build_event(FramelogEventKind::Joined),
            Event::Started => build_event(FramelogEventKind::Started),
            Event::Interrupted => build_event(FramelogEventKind::Interrupted),
            Event::Resumed => build_event(FramelogEventKind::Resumed),
            Event::Paused => build_event(FramelogEventKind::Paused),
            Event::Unpaused => build_event(FramelogEventKind::Unpaused),
            Event::Ended { frame_count } => {
                FramelogEvent { frame: frame_count, ..build_event(FramelogEventKind::Ended) }
            }
            Event::Desync { frame, minority_seats } => {
                FramelogEvent { frame, seats: minority_seats.0.into(), ..build_event(FramelogEventKind::Desync) }
            }
            Event::SeatChanged { seat, change } => {
                let kind = match change {
                    SeatChange::Joined => FramelogEventKind::SeatJoined,
                    SeatChange::Ready => FramelogEventKind::SeatReady,
                    SeatChange::Dropped => FramelogEventKind::SeatDropped,
                    SeatChange::Returned => FramelogEventKind::SeatReturned,
                    SeatChange::Left => FramelogEventKind::SeatLeft,
                    SeatChange::CatchingUp => FramelogEventKind::SeatCatchingUp,
                    SeatChange::CaughtUp => FramelogEventKind::SeatCaughtUp,
                    change => unreachable!("{change:?} has no FramelogEventKind"),
                };
                FramelogEvent { seats: 1 << seat, ..build_event(kind) }
            }
            Event::LeaderChanged { address } => {
                self.event_text = convert_to_c_string(address);
                FramelogEvent { text: self.event_text.as_ptr(), ..build_event(FramelogEventKind::LeaderChanged) }
            }
            Event::TransportChanged { transport } => {
                self.event_text = convert_to_c_string(transport);
                FramelogEvent { text: self.event_text.as_ptr(), ..build_event(FramelogEventKind::TransportChanged) }
            }
            Event::Unreachable { cause } => {
                self.event_text = convert_to_c_string(cause);
                FramelogEvent { text: self.event_text.as_ptr(), ..build_event(FramelogEventKind::Unreachable) }
            }
            Event::Failed(error) => {
                self.event_text = convert_to_c_string(error);
                FramelogEvent {
                    failure: error.into(),
                    text: self.event_text.as_ptr(),
                    ..build_event(FramelogEventKind::Failed)
                }
            }
            event => unreachable!("{event:?} has no FramelogEventKind"),
        })
    }

    pub(crate) fn create_checkpoint(&mut self) -> Result<FramelogBytes> {
        self.checkpoint = self.core.get_live_session()?.create_checkpoint().to_bytes();
        Ok(self.checkpoint.as_slice().into())
    }
}
