//! What a session tells the game besides requests: its state, events and terminal errors.

use std::net::SocketAddr;

use framelog_protocol::SeatSet;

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

/// An advisory notification. A game that ignores events still simulates the correct history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The match ended after `frame_count` frames, all of which were handed to the game.
    Ended { frame_count: u32 },
    /// The players' checksums first differ at `frame`.
    Desync { frame: u32, minority_seats: SeatSet },
    /// The session is over.
    Failed(SessionError),
}

/// Why the service refused a session. A refusal is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the seat expired because its player was absent for longer than the reconnect window")]
    SeatExpired,
    #[error("the player has left this seat")]
    SeatLeft,
    #[error("a newer session with the same token holds the seat")]
    Superseded,
    #[error("the match has ended")]
    RoomEnded,
}

/// Why a session ended before the match did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    #[error("the service refused the session: {0}")]
    Refused(Refusal),
    #[error("the room made no progress within pause_timeout_ms = {timeout_ms}")]
    TimedOut { timeout_ms: u32 },
}
