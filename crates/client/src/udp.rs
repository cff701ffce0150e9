//! A session with its own UDP sockets, clock and random seed. It starts threads only to resolve names and to open WebSockets.

mod clock;
mod fallback;
mod receive_buffer;
mod region_probe;
mod resolver;
mod socket;
mod socket_set;
mod timestamps;
mod web_socket;

use std::io;
use std::net::UdpSocket;
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use framelog_protocol::{DatagramQueue, RoomSettings};

use self::clock::read_clock;
use self::fallback::Fallback;
pub use self::region_probe::{RegionReport, probe_region, probe_regions};
use self::resolver::Resolver;
use self::socket_set::SocketSet;
use crate::{ActionError, AdvanceReport, Checkpoint, JoinError, Request, RequestSource, Session, SessionConfig};

/// How often `wait_for_tick` reads the sockets.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Why a [`UdpSession`] could not be created.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error("cannot open a UDP socket: {0}")]
    Socket(io::Error),
    #[error("cannot get random bytes from the operating system: {0}")]
    Random(getrandom::Error),
}

/// A [`Session`] that does its own I/O. It dereferences to the session for inputs, requests and events.
#[derive(Debug)]
pub struct UdpSession {
    session: Session,
    start_time: Duration,
    /// When the latest `advance` returned, until the game has polled all its requests.
    request_start_time: Option<Instant>,
    sockets: SocketSet,
    fallback: Fallback,
    datagrams: DatagramQueue,
    resolver: Resolver,
}

/// Engines keep a session in shared state, such as a Bevy resource.
const _: () = {
    const fn assert_send_and_sync<T: Send + Sync>() {}
    assert_send_and_sync::<UdpSession>();
};

impl UdpSession {
    /// Starts joining from frame 0. It does not block: the session reports `Event::Joined` later.
    pub fn connect(token: &str, config: SessionConfig) -> Result<Self, ConnectError> {
        Self::start(|seed| Session::new(token, config, seed, 0))
    }

    /// Starts joining from `checkpoint`; see [`Session::resume`].
    pub fn resume(token: &str, checkpoint: &Checkpoint, config: SessionConfig) -> Result<Self, ConnectError> {
        Self::start(|seed| Session::resume(token, checkpoint, config, seed, 0))
    }

    fn start(create_session: impl FnOnce([u8; 32]) -> Result<Session, JoinError>) -> Result<Self, ConnectError> {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).map_err(ConnectError::Random)?;
        let mut client = Self::from_session(create_session(seed)?);
        match client.send_datagrams() {
            Err(error) if client.sockets.is_empty() => Err(ConnectError::Socket(error)),
            _ => Ok(client),
        }
    }

    /// Like [`Session::new_local`], with this type's clock, so that one game loop serves both. It opens no socket.
    pub fn new_local(settings: RoomSettings, metadata: &str, config: SessionConfig) -> Result<Self, JoinError> {
        Session::new_local(settings, metadata, config).map(Self::from_session)
    }

    fn from_session(session: Session) -> Self {
        Self {
            session,
            start_time: read_clock(),
            request_start_time: None,
            sockets: SocketSet::default(),
            fallback: Fallback::default(),
            datagrams: DatagramQueue::default(),
            resolver: Resolver::default(),
        }
    }

    /// Also sends each datagram from `socket`, which the game has bound to another network, such as cellular beside
    /// Wi-Fi. The servers answer on both, so either may fail. `None` removes the second path.
    pub fn set_second_path(&mut self, socket: Option<UdpSocket>) -> io::Result<()> {
        self.sockets.set_second_path(socket)
    }

    /// Returns the time on the session's clock, for comparison with [`Session::get_next_deadline_us`].
    pub fn get_now_us(&self) -> u64 {
        read_clock().saturating_sub(self.start_time).as_micros() as u64
    }

    /// Receives, runs the ticks that are due, and sends. Call it on each rendered frame, then perform the requests.
    pub fn advance(&mut self) -> AdvanceReport {
        self.advance_with(|session, now_us| session.advance(now_us))
    }

    /// Like `advance`, for code that is written against [`Session`]: `step` gets the session and the time, and must
    /// call [`Session::advance`].
    pub fn advance_with<T>(&mut self, step: impl FnOnce(&mut Session, u64) -> T) -> T {
        self.receive_datagrams();
        let now_us = self.get_now_us();
        let result = step(&mut self.session, now_us);
        self.resolve_names();
        // A failed send is a lost datagram: phones have no route while they change networks.
        let _ = self.send_datagrams();
        self.request_start_time = self.session.has_requests().then(Instant::now);
        result
    }

    /// Sleeps until `advance` has work to do. A game with its own render loop does not need it.
    pub fn wait_for_tick(&mut self) {
        while !self.session.is_closed() {
            let remaining =
                Duration::from_micros(self.session.get_next_deadline_us().saturating_sub(self.get_now_us()));
            if remaining.is_zero() {
                return;
            }
            std::thread::sleep(remaining.min(POLL_INTERVAL));
            self.receive_datagrams();
        }
    }

    /// Gives up the local seats for good, and sends that request once without blocking. Keep calling `advance` until
    /// `is_closed`, so that a lost request is repeated.
    pub fn leave(&mut self) {
        self.session.leave();
        let _ = self.send_datagrams();
    }

    /// Like [`Session::submit_outcome`]. After the last frame's requests, it also sends the outcome without blocking.
    pub fn submit_outcome(&mut self, frame: u32, outcome: &str) -> Result<(), ActionError> {
        self.session.submit_outcome(frame, outcome).inspect(|()| self.send_final_report())
    }

    /// The next `advance` of a slow game loop may come after the leader's timeout.
    fn send_final_report(&mut self) {
        if self.session.has_final_report() {
            let _ = self.send_datagrams();
        }
    }

    fn resolve_names(&mut self) {
        while let Some((host, addresses)) = self.resolver.poll_result() {
            self.session.handle_lookup_result(&host, &addresses);
        }
        while let Some(host) = self.session.poll_lookup() {
            self.resolver.start_lookup(host);
        }
    }

    fn receive_datagrams(&mut self) {
        let now_us = self.get_now_us();
        let udp_byte_count = self.sockets.receive_datagrams(now_us, &mut self.session);
        self.fallback.receive_datagrams(now_us, udp_byte_count, &mut self.session);
        if self.fallback.take_socket_renewal(now_us, &self.session) {
            self.sockets.close_own_sockets();
        }
    }

    /// Sends all due datagrams, and returns the last error.
    fn send_datagrams(&mut self) -> io::Result<()> {
        let now_us = self.get_now_us();
        self.session.transmit(now_us, &mut self.datagrams);
        let result = self.sockets.send_datagrams(now_us, &self.datagrams, &mut self.session);
        self.fallback.send_datagrams(now_us, &self.datagrams, &self.session);
        self.datagrams.clear();
        result
    }
}

impl Deref for UdpSession {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for UdpSession {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}

impl RequestSource for UdpSession {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        if let Some(start_time) = self.request_start_time.take_if(|_| !self.session.has_requests()) {
            self.session.report_request_time(start_time.elapsed().as_micros().try_into().unwrap_or(u32::MAX));
            self.send_final_report();
        }
        self.session.poll_request()
    }

    fn supply_snapshot(&mut self, frame: u32, state: &[u8]) -> Result<(), ActionError> {
        self.session.supply_snapshot(frame, state)
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {
        self.session.report_checksum(frame, checksum);
    }
}
