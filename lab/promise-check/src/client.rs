//! One recorded session with its own socket.

use std::net::{SocketAddr, UdpSocket};

use anyhow::Result;
use framelog_client::{
    DatagramQueue, Event, FrameInputs, MAX_DATAGRAM_BYTES, Observer, Refusal, Request, RequestSource, Session,
    SessionConfig, SessionError,
};

use crate::record::{
    Behavior, ClientRecord, ConfirmedFrame, Outcome, advance_state, copy_inputs, get_now_ms, get_now_us,
};

/// An absence or a duplicate session begins after this many confirmed frames.
pub const SCRIPT_START_FRAME_COUNT: usize = 120;

impl Observer for ClientRecord {
    fn on_input_sampled(&mut self, frame: u32, _seat: usize, input: &[u8]) {
        self.sent_inputs.insert(frame, (get_now_us(), input.into()));
    }

    fn on_entry_received(&mut self, _source: SocketAddr, index: u32, payload: &[u8]) {
        self.entries.insert((index, payload.into()));
    }

    fn on_frame_received(&mut self, source: SocketAddr, frame: u32, _inputs: FrameInputs<'_>) {
        self.receipts.insert(frame, (get_now_us(), source.ip()));
    }
}

pub struct Client {
    session: Session,
    socket: UdpSocket,
    frame_limit: u32,
    state: u64,
    saved_states: Vec<u64>,
    last_sent_ms: u64,
    record: ClientRecord,
}

fn open_socket() -> Result<UdpSocket> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

impl Client {
    pub fn new(token: &str, seat: Option<usize>, behavior: Behavior, frame_limit: u32) -> Result<Self> {
        let config = SessionConfig::default();
        Ok(Self {
            session: Session::new(token, config, rand::random(), get_now_ms() * 1000)?,
            socket: open_socket()?,
            frame_limit,
            state: 0,
            saved_states: vec![0; config.get_slot_count()],
            last_sent_ms: 0,
            record: ClientRecord { seat, behavior, ..ClientRecord::default() },
        })
    }

    pub fn is_closed(&self) -> bool {
        self.session.is_closed()
    }

    pub fn get_frame_count(&self) -> usize {
        self.record.frames.len()
    }

    pub fn into_record(self) -> ClientRecord {
        self.record
    }

    /// Receives, runs the game and sends.
    pub fn run_step(&mut self) -> Result<()> {
        let now_ms = get_now_ms();
        let now_us = now_ms * 1000;
        let is_absence_due = self.get_frame_count() >= SCRIPT_START_FRAME_COUNT && self.record.absence_ms.is_none();
        let return_ms = match self.record.behavior {
            Behavior::Absent { duration_ms } if is_absence_due => Some(self.last_sent_ms + duration_ms),
            _ => None,
        };
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        while let Ok((byte_count, source)) = self.socket.recv_from(&mut buffer) {
            if return_ms.is_none() {
                self.session.handle_datagram_observed(now_us, source, &mut buffer[..byte_count], &mut self.record);
            }
        }
        if let Some(seat) = self.record.seat {
            self.session.add_local_input(seat, &rand::random::<[u8; 8]>())?;
        }
        let report = self.session.advance_observed(now_us, &mut self.record);
        let prediction_frames = report.frame.saturating_sub(report.confirmed_frame_count);
        self.record.max_prediction_frames = self.record.max_prediction_frames.max(prediction_frames);
        self.perform_requests();

        let mut datagrams = DatagramQueue::default();
        self.session.transmit_observed(now_us, &mut datagrams, &mut self.record);
        self.record_events();
        if datagrams.is_empty() || return_ms.is_some_and(|return_ms| now_ms < return_ms) {
            return Ok(());
        }
        if return_ms.is_some() {
            self.socket = open_socket()?;
            self.record.absence_ms = Some(self.last_sent_ms..get_now_ms());
        }
        self.last_sent_ms = now_ms;
        for (destination, datagram) in datagrams.iter() {
            self.socket.send_to(datagram, destination)?;
        }
        Ok(())
    }

    fn perform_requests(&mut self) {
        while let Some(request) = self.session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => self.saved_states[slot] = self.state,
                Request::LoadState { slot, .. } => self.state = self.saved_states[slot],
                Request::AdvanceFrame { inputs, .. } => self.state = advance_state(self.state, &copy_inputs(inputs)),
                Request::ConfirmFrame { frame, inputs, slot } => {
                    let state = self.saved_states[slot];
                    self.record.frames.push(ConfirmedFrame { frame, inputs: copy_inputs(inputs), state });
                }
                Request::ReportChecksum { .. } if self.record.behavior == Behavior::NoChecksums => {}
                Request::ReportChecksum { frame, slot } => {
                    let mut checksum = self.saved_states[slot];
                    if frame + 1 == self.frame_limit {
                        checksum ^= u64::from(self.record.behavior == Behavior::WrongChecksum);
                        self.record.last_frame_checksum = Some(checksum);
                    }
                    self.session.report_checksum(frame, checksum);
                }
                _ => {}
            }
        }
    }

    fn record_events(&mut self) {
        while let Some(event) = self.session.poll_event() {
            let outcome = &mut self.record.outcome;
            match event {
                Event::Joined => self.record.joined_ms = Some(get_now_ms()),
                Event::Ended { .. } => *outcome = Outcome::Ended,
                Event::Failed(SessionError::Refused(Refusal::SeatExpired)) => *outcome = Outcome::SeatExpired,
                Event::Failed(SessionError::Refused(Refusal::Superseded)) => *outcome = Outcome::Superseded,
                Event::Failed(error) => *outcome = Outcome::Failed(error.to_string()),
                _ => {}
            }
        }
    }
}
