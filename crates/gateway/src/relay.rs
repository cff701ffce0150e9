//! The UDP side of one browser connection.

use std::net::SocketAddr;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use framelog_protocol::{GatewayHeader, MAX_DATAGRAM_BYTES, PacketKind};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};

/// The server forgets a silent client after this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Limits a connection to 400 datagrams a second, over three times what a client sends at the highest tick rate.
const DATAGRAM_INTERVAL: Duration = Duration::from_micros(2500);
/// How much unused allowance a connection can save, for the burst that follows a TCP stall.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// A connection is new for this long. It exceeds the longest time for which a room awaits a browser's handshakes.
const NEW_CONNECTION_DURATION: Duration = Duration::from_secs(3);

/// A UDP socket that is connected to one of the server's client ports.
pub(crate) struct Relay {
    socket: UdpSocket,
    /// The time up to which the allowance has been spent.
    spent_until: Mutex<Instant>,
    /// When the browser's last handshake was answered.
    opened_at: Instant,
    /// The time from then until its first datagram, which is one round trip also behind a proxy.
    round_trip_ms: OnceLock<u16>,
}

impl Relay {
    pub async fn open(server_address: SocketAddr) -> Result<Self> {
        let socket = UdpSocket::bind((server_address.ip(), 0)).await?;
        socket.connect(server_address).await?;
        socket.writable().await?;
        Ok(Self {
            socket,
            spent_until: Mutex::new(Instant::now()),
            opened_at: Instant::now(),
            round_trip_ms: OnceLock::new(),
        })
    }

    /// Forwards a browser's datagram, unless it exceeds the size or the rate limit.
    pub fn send_upstream(&self, datagram: &[u8]) {
        let (now, mut spent_until) = (Instant::now(), self.spent_until.lock().expect("no holder of the lock panics"));
        if *spent_until < now + BURST_DURATION {
            *spent_until = now.max(*spent_until) + DATAGRAM_INTERVAL;
            let age = Some(now - self.opened_at).filter(|age| *age < NEW_CONNECTION_DURATION);
            let round_trip_ms = age.map(|age| *self.round_trip_ms.get_or_init(|| age.as_millis() as u16));
            self.send_datagram(
                round_trip_ms.map(|round_trip_ms| GatewayHeader::NewConnection { round_trip_ms }),
                datagram,
            );
        }
    }

    /// Sends `datagram` with `header`, or without it if both exceed the size limit. A failed send is a lost datagram.
    pub fn send_datagram(&self, header: Option<GatewayHeader>, datagram: &[u8]) {
        let bytes = header.map(|header| header.encode(datagram)).filter(|bytes| bytes.len() <= MAX_DATAGRAM_BYTES);
        if datagram.len() <= MAX_DATAGRAM_BYTES {
            _ = self.socket.try_send(bytes.as_deref().unwrap_or(datagram));
        }
    }

    /// Passes the server's datagrams to `sink` until either side fails or no client is being served. The server
    /// must answer a token before `handshake_deadline`.
    pub async fn forward_downstream(&self, sink: &mut impl DatagramSink, handshake_deadline: Instant) -> Result<()> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let (mut deadline, mut has_shown_token) = (handshake_deadline, false);
        loop {
            let forward_datagram = async {
                let byte_count = self.socket.recv(&mut buffer).await?;
                let datagram = &buffer[..byte_count];
                sink.send_downstream(datagram).await.map(|()| PacketKind::from_datagram(datagram))
            };
            match timeout_at(deadline, forward_datagram).await.context("the connection is idle")?? {
                // Anyone can provoke these.
                Some(
                    PacketKind::VersionMismatch
                    | PacketKind::UnknownConnection
                    | PacketKind::UnknownSecret
                    | PacketKind::Pong,
                ) => {}
                // A token of a match that ended long ago still gets refusals.
                Some(PacketKind::HelloReply) if has_shown_token => {}
                _ => (deadline, has_shown_token) = (Instant::now() + IDLE_TIMEOUT, true),
            }
        }
    }
}

/// The sending half of a browser connection.
pub(crate) trait DatagramSink {
    fn send_downstream(&mut self, datagram: &[u8]) -> impl Future<Output = Result<()>> + Send;
}
