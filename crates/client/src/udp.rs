//! A session with its own UDP sockets, clock and random seed. It starts threads only to resolve names.

mod clock;
mod receive_buffer;
mod resolver;
mod timestamps;

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};

use self::clock::read_clock;
use self::resolver::Resolver;
use crate::{ActionError, AdvanceReport, Checkpoint, JoinError, Request, RequestSource, Session, SessionConfig};

/// The most datagrams that one call reads from a socket, which bounds its duration under a flood.
const MAX_RECEIVE_COUNT: usize = 1024;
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
    /// The IPv4 and the IPv6 socket, each opened when it is first needed.
    sockets: [Option<UdpSocket>; 2],
    datagrams: DatagramQueue,
    resolver: Resolver,
}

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
        let session = create_session(seed)?;
        let mut client = Self {
            session,
            start_time: read_clock(),
            request_start_time: None,
            sockets: [None, None],
            datagrams: DatagramQueue::default(),
            resolver: Resolver::default(),
        };
        match client.send_datagrams() {
            Err(error) if client.sockets.iter().all(Option::is_none) => Err(ConnectError::Socket(error)),
            _ => Ok(client),
        }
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
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for socket in self.sockets.iter().flatten() {
            for _ in 0..MAX_RECEIVE_COUNT {
                match timestamps::receive_datagram(socket, &mut buffer) {
                    Ok((byte_count, source, queue_delay)) => {
                        let queue_delay_us = queue_delay.as_micros() as u64;
                        self.session.handle_queued_datagram(now_us, queue_delay_us, source, &mut buffer[..byte_count]);
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    // Some systems report an ICMP error for an earlier datagram here.
                    Err(_) => {}
                }
            }
        }
    }

    /// Sends all due datagrams, and returns the last error.
    fn send_datagrams(&mut self) -> io::Result<()> {
        self.session.transmit(self.get_now_us(), &mut self.datagrams);
        let mut result = Ok(());
        for (destination, datagram) in self.datagrams.iter() {
            let socket = &mut self.sockets[usize::from(destination.is_ipv6())];
            let send_result = send_datagram(socket, destination, datagram);
            self.session.handle_send_result(send_result.is_ok());
            if let Err(error) = send_result {
                // A mobile system invalidates the sockets of a suspended app. The next send opens a new one.
                if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::NotConnected) {
                    *socket = None;
                }
                result = Err(error);
            }
        }
        self.datagrams.clear();
        result
    }
}

fn send_datagram(socket: &mut Option<UdpSocket>, destination: SocketAddr, datagram: &[u8]) -> io::Result<()> {
    let socket = match socket {
        Some(socket) => socket,
        None => {
            let ip = if destination.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
            let new_socket = UdpSocket::bind(SocketAddr::new(ip, 0))?;
            new_socket.set_nonblocking(true)?;
            receive_buffer::enlarge_receive_buffer(&new_socket);
            timestamps::enable_timestamps(&new_socket)?;
            socket.insert(new_socket)
        }
    };
    socket.send_to(datagram, destination).map(drop)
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
