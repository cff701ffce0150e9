//! The header with which the browser gateway forwards a datagram that has had to wait for handshakes.
//!
//! A browser's return spends round trips on those before any server hears it. The header lets the room date that return.
//! It is not authenticated: a false one only keeps its sender's seat for as long as a slow browser would.

/// These are no [`PacketKind`](crate::PacketKind), because no client sends or receives them.
const NEW_CONNECTION: u8 = 8;
const PROBE: u8 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayHeader {
    /// The datagram's connection has just opened.
    NewConnection { round_trip_ms: u16 },
    /// The datagram was part of an HTTP request, so it was sealed before the handshakes. Their duration is unknown.
    Probe,
}

impl GatewayHeader {
    /// Returns the header followed by `datagram`.
    pub fn encode(self, datagram: &[u8]) -> Vec<u8> {
        match self {
            Self::NewConnection { round_trip_ms } => {
                [&[NEW_CONNECTION][..], &round_trip_ms.to_le_bytes(), datagram].concat()
            }
            Self::Probe => [&[PROBE], datagram].concat(),
        }
    }

    /// Returns the header and the browser's own datagram, if `datagram` starts with a header.
    #[inline]
    pub fn split(datagram: &mut [u8]) -> Option<(Self, &mut [u8])> {
        match datagram {
            [NEW_CONNECTION, low, high, payload @ ..] => {
                Some((Self::NewConnection { round_trip_ms: u16::from_le_bytes([*low, *high]) }, payload))
            }
            [PROBE, payload @ ..] => Some((Self::Probe, payload)),
            _ => None,
        }
    }
}
