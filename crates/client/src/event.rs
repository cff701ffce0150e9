//! What a session tells the game besides requests: its state, events and terminal errors.

use std::fmt;
use std::net::SocketAddr;

use framelog_protocol::{Refusal, SeatSet, WIRE_VERSION};

use crate::SeatChange;

/// The phase of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionState {
    /// No server has admitted this session yet.
    Joining,
    /// Admitted; the match has not started.
    Waiting,
    /// The game is working through a backlog of confirmed frames.
    CatchingUp,
    Playing,
    /// No server has been heard recently. The session reconnects by itself.
    Interrupted,
    /// The game has been handed the last frame of the match.
    Ended,
    /// [`Session::leave`](crate::Session::leave) was called.
    Left,
    Failed(SessionError),
}

/// How a session's datagrams reach the servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Transport {
    #[default]
    Udp,
    /// Through the servers' gateways. A lost packet delays the later ones, so play is worse on a lossy link.
    WebSocket,
}

impl fmt::Display for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Udp => "UDP",
            Self::WebSocket => "WebSocket",
        })
    }
}

/// An advisory notification. A game that ignores events still simulates the correct history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event {
    /// A server admitted this session: a player holds its seats, or a spectator may watch.
    Joined,
    /// The match has started.
    Started,
    /// The room's leader is now the server at `address`.
    LeaderChanged { address: SocketAddr },
    /// No server has been heard recently.
    Interrupted,
    /// A server was heard again after [`Event::Interrupted`].
    Resumed,
    /// The backend has paused the match. The game gets no new frame, and must keep running its loop.
    Paused,
    /// The match continues in about 200 ms.
    Unpaused,
    /// The match ended after `frame_count` frames, all of which were handed to the game.
    Ended { frame_count: u32 },
    /// The players' checksums first differ at `frame`. The event is repeated when further seats join `minority_seats`.
    Desync { frame: u32, minority_seats: SeatSet },
    /// A seat, local or not, has changed. Changes between two polls, or during a catch-up, are merged.
    SeatChanged { seat: usize, change: SeatChange },
    /// A `UdpSession` has left UDP because that does not work, or has returned to it.
    TransportChanged { transport: Transport },
    /// No server has answered the join for 2 s, on any transport. The session keeps trying until its pause timeout.
    Unreachable { cause: UnreachableCause },
    /// The session is over.
    Failed(SessionError),
}

/// Why a session ended before the match did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    #[error("the service refused the session: {0}")]
    Refused(Refusal),
    #[error("the room made no progress within pause_timeout_ms = {timeout_ms}")]
    TimedOut { timeout_ms: u32 },
    #[error("the servers use wire version {server_version}, but this client uses version {WIRE_VERSION}")]
    VersionMismatch { server_version: u8 },
    #[error("the downlink is too slow for this room: the backlog has grown to {backlog_frames} frames")]
    DownlinkTooSlow { backlog_frames: u32 },
    #[error("the servers do not have the cluster secret of this token: it was retired, or belongs to another cluster")]
    UnknownSecret,
    /// No server has answered within `pause_timeout_ms`.
    #[error("no server was reached within pause_timeout_ms: {0}")]
    Unreachable(UnreachableCause),
}

/// Why no server has answered a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum UnreachableCause {
    #[error("the device is offline, or its network has neither the servers' address family nor NAT64")]
    NoRoute,
    #[error("the known addresses do not answer, and the token's bootstrap host name does not resolve")]
    NameNotResolved,
    #[error(
        "no address answers; the network blocks UDP and any gateway, the servers are down or have moved, or the token was altered"
    )]
    NoAnswer,
}

/// The facts that events report. Events are the differences between the current facts and those last reported, so
/// there is no queue to overflow when a game does not poll.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EventFacts {
    pub unreachable_cause: Option<UnreachableCause>,
    pub transport: Transport,
    pub has_joined: bool,
    pub has_started: bool,
    pub leader: Option<SocketAddr>,
    pub is_interrupted: bool,
    pub is_paused: bool,
    pub desync: Option<Event>,
    /// `Event::Ended` or `Event::Failed`.
    pub outcome: Option<Event>,
}

impl EventFacts {
    /// Returns the first difference from `current` as an event, and records it as reported.
    pub fn poll_difference(&mut self, current: &Self) -> Option<Event> {
        fn update<T: PartialEq + Copy>(reported: &mut T, current: T) -> bool {
            std::mem::replace(reported, current) != current
        }
        if let Some(cause) = current.unreachable_cause
            && update(&mut self.unreachable_cause, current.unreachable_cause)
        {
            Some(Event::Unreachable { cause })
        } else if update(&mut self.transport, current.transport) {
            Some(Event::TransportChanged { transport: current.transport })
        } else if update(&mut self.has_joined, current.has_joined) {
            Some(Event::Joined)
        } else if update(&mut self.has_started, current.has_started) {
            Some(Event::Started)
        } else if let Some(address) = current.leader
            && update(&mut self.leader, current.leader)
        {
            Some(Event::LeaderChanged { address })
        } else if update(&mut self.is_interrupted, current.is_interrupted) {
            Some(if current.is_interrupted { Event::Interrupted } else { Event::Resumed })
        } else if update(&mut self.is_paused, current.is_paused) {
            Some(if current.is_paused { Event::Paused } else { Event::Unpaused })
        } else if update(&mut self.desync, current.desync) {
            current.desync
        } else if update(&mut self.outcome, current.outcome) {
            current.outcome
        } else {
            None
        }
    }
}
