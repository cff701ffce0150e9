//! The connections of one replica, with bounds that neither a replayed hello nor a buggy client can exceed.

mod cookie_issuer;
mod hello_filter;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, Grant, HandshakeNonce, Hello, HelloReply, Refusal, SeatSet, prefetch};
use smallvec::SmallVec;

use self::cookie_issuer::CookieIssuer;
use self::hello_filter::HelloFilter;
use super::connection::Connection;
use crate::Host;

/// The low bits of a connection id, which a room assigns. The node assigns the rest, to find the room.
pub const CONNECTION_SERIAL_BITS: u32 = 14;
const SERIAL_MASK: u32 = (1 << CONNECTION_SERIAL_BITS) - 1;
/// The limit for one player's token, on established and on other connections separately.
const MAX_PLAYER_CONNECTION_COUNT: usize = 4;
/// A further spectator is refused. It also limits the pending connections of spectators.
const MAX_AUDIENCE_SIZE: usize = 1024;
/// One IP address counts as at most this many spectators toward the refusal of another address.
const MAX_COUNTED_SPECTATORS_PER_HOST: usize = 16;
/// The limit on the other connections of all spectators. Beyond the audience, it covers the handshakes that
/// were in flight when that became full, and silent spectators. An evicted spectator would connect again.
const MAX_SPECTATOR_CONNECTION_COUNT: usize = 2 * MAX_AUDIENCE_SIZE;
/// An older session of a spectator already watches through another replica.
pub(crate) const MAX_NEWCOMER_AGE_MS: u32 = 2000;
const HANDSHAKE_TIMEOUT_US: u64 = 5_000_000;
const IDLE_TIMEOUT_US: u64 = 30_000_000;

#[derive(Debug, Default)]
pub(super) struct ConnectionTable {
    /// The id of each connection, apart from it so that a search reads few cache lines.
    ids: SmallVec<[ConnectionId; 4]>,
    /// Players first, then spectators.
    connections: Vec<Connection>,
    player_count: usize,
    /// Where the latest pass over the spectators began.
    first_spectator_index: usize,
    cold: Box<ColdState>,
}

/// What only a handshake reads.
#[derive(Debug, Default)]
struct ColdState {
    hello_filter: HelloFilter,
    cookie_issuer: CookieIssuer,
}

/// Chooses the least recently heard connection: of the silent ones, or else of the IP address with the most, so that one
/// host displaces only its own.
fn choose_evicted_index<'a>(now_us: u64, connections: impl Iterator<Item = (usize, &'a Connection)>) -> Option<usize> {
    let mut candidates = Vec::from_iter(
        connections
            .map(|(index, connection)| (connection.get_address().ip(), connection.get_last_received_us(), index)),
    );
    candidates.sort_unstable();
    let ranks = candidates.chunk_by(|left, right| left.0 == right.0).map(|host_connections| {
        let (_, received_us, index) = host_connections[0];
        (now_us < received_us + HANDSHAKE_TIMEOUT_US, Reverse(host_connections.len()), received_us, index)
    });
    ranks.min().map(|(.., index)| index)
}

/// Tells the sender of `hello` that it will never get a connection.
pub(crate) fn refuse_hello(source: SocketAddr, hello: &Hello, refusal: Refusal, host: &mut impl Host) {
    let nonce = (u128::from(host.get_random()) << 64 | u128::from(host.get_random())).to_le_bytes();
    let reply = HelloReply::Refused(refusal);
    host.get_client_datagrams().push_with(source, |buffer| hello.seal_reply(&nonce, &reply, buffer));
}

impl ConnectionTable {
    pub fn get_count(&self) -> usize {
        self.ids.len()
    }

    #[inline]
    pub fn get_players(&mut self) -> &mut [Connection] {
        &mut self.connections[..self.player_count]
    }

    #[inline]
    /// Starts with the first spectator for which the previous pass had no budget, so that a short budget starves none.
    pub fn get_spectators(&mut self) -> impl Iterator<Item = &mut Connection> {
        let spectators = &mut self.connections[self.player_count..];
        self.first_spectator_index = self.first_spectator_index.min(spectators.len());
        for index in (self.first_spectator_index..spectators.len()).chain(0..self.first_spectator_index).rev() {
            if spectators[index].take_budget_denial() {
                self.first_spectator_index = index;
            }
        }
        let (earlier, later) = spectators.split_at_mut(self.first_spectator_index);
        later.iter_mut().chain(earlier)
    }

    #[inline]
    pub fn find_index(&self, id: ConnectionId) -> Option<usize> {
        self.ids.iter().position(|other| *other == id)
    }

    #[inline]
    pub fn get(&mut self, index: usize) -> &mut Connection {
        &mut self.connections[index]
    }

    #[inline]
    pub fn prefetch_players(&self) {
        self.connections[..self.player_count].iter().for_each(prefetch);
    }

    #[inline]
    pub fn prefetch_connection(&self, id: ConnectionId) {
        self.find_index(id).into_iter().for_each(|index| prefetch(&self.connections[index]));
    }

    /// Welcomes `hello`, with the same reply as before if it is a repeat. A replay opens no connection. Returns the server
    /// nonce of a new one.
    pub fn accept(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        claim_count: u8,
        host: &mut impl Host,
    ) -> Option<HandshakeNonce> {
        let is_new = self.cold.hello_filter.record_hello(hello);
        let known_index = self.connections.iter().position(|connection| connection.is_opened_by(hello));
        let index = match known_index {
            Some(index) if self.connections[index].is_established() => return None,
            Some(index) => index,
            None if hello.grant.get_seats().is_empty() && self.is_audience_full(now_us, source, hello) => {
                refuse_hello(source, hello, Refusal::TooManySessions, host);
                return None;
            }
            None if !is_new => return None,
            None => self.insert(now_us, source, hello, id_prefix, claim_count, host),
        };
        self.connections[index].send_welcome(source, hello, host);
        known_index.is_none().then(|| self.connections[index].get_server_nonce())
    }

    /// Returns whether the spectator that sent `hello` from `source` is a newcomer to a full audience. The room has admitted
    /// an older session before, perhaps in another order of joins, so that is refused only if it would evict a spectator.
    fn is_audience_full(&self, now_us: u64, source: SocketAddr, hello: &Hello) -> bool {
        let spectators = &self.connections[self.player_count..];
        if spectators.len() < MAX_AUDIENCE_SIZE {
            return false;
        }
        let mut host_counts = BTreeMap::<_, usize>::new();
        for spectator in spectators.iter().filter(|spectator| !spectator.is_pending()) {
            if spectator.get_sender().session_id == hello.session_id {
                return false;
            } else if now_us < spectator.get_last_received_us() + HANDSHAKE_TIMEOUT_US {
                *host_counts.entry(spectator.get_address().ip()).or_default() += 1;
            }
        }
        let active_count: usize = host_counts.values().sum();
        if hello.session_age_ms >= MAX_NEWCOMER_AGE_MS && active_count < MAX_SPECTATOR_CONNECTION_COUNT {
            return false;
        }
        let own_count = host_counts.remove(&source.ip()).unwrap_or(0);
        let other_count: usize =
            host_counts.into_values().map(|count| count.min(MAX_COUNTED_SPECTATORS_PER_HOST)).sum();
        own_count + other_count >= MAX_AUDIENCE_SIZE
    }

    fn insert(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        hello: &Hello,
        id_prefix: u32,
        claim_count: u8,
        host: &mut impl Host,
    ) -> usize {
        self.enforce_limit(now_us, hello.grant, false, 0);
        self.enforce_limit(now_us, hello.grant, true, 1);
        let id = std::iter::repeat_with(|| ConnectionId(id_prefix | host.get_random() as u32 & SERIAL_MASK))
            .find(|id| self.find_index(*id).is_none())
            .expect("the iterator is endless");
        let (cookie, server_nonce) = self.cold.cookie_issuer.issue_cookie(hello, id, claim_count, host);
        self.add_connection(id, Connection::new(now_us, source, hello, cookie, server_nonce))
    }

    /// Takes in a contact-only hello. If it confirms a welcome, no replay can evict that connection any more, and one that
    /// replays have evicted is restored.
    pub fn handle_confirmation(&mut self, now_us: u64, source: SocketAddr, confirmation: &Hello, host: &mut impl Host) {
        let Some((id, client_nonce)) = confirmation.confirmed_handshake else { return };
        let mut hello = *confirmation;
        let server_nonce = std::mem::replace(&mut hello.client_nonce, client_nonce);
        let Some(cookie) = self.cold.cookie_issuer.verify_cookie(&hello, id, server_nonce) else { return };
        match self.find_index(id) {
            Some(index) if self.connections[index].get_server_nonce() == server_nonce => {
                return self.connections[index].mark_confirmed();
            }
            Some(index) if self.connections[index].is_pending() => _ = self.take_connection(index),
            Some(_) => return,
            None => {}
        }
        self.enforce_limit(now_us, hello.grant, false, 1);
        let mut connection = Connection::new(now_us, source, &hello, cookie, server_nonce);
        connection.mark_confirmed();
        connection.start_path_validation(host);
        self.add_connection(id, connection);
    }

    fn add_connection(&mut self, id: ConnectionId, connection: Connection) -> usize {
        let index = if connection.is_spectator() { self.ids.len() } else { self.player_count };
        self.player_count += usize::from(!connection.is_spectator());
        self.ids.insert(index, id);
        self.connections.insert(index, connection);
        index
    }

    /// Removes connections of one kind until `spare_count` more fit the limit of `grant`.
    /// A hello, which may be a replay, thereby displaces only pending connections within the limit.
    fn enforce_limit(&mut self, now_us: u64, grant: Grant, is_pending: bool, spare_count: usize) {
        let seats = grant.get_seats();
        let limit = match (seats.is_empty(), is_pending) {
            (false, _) => MAX_PLAYER_CONNECTION_COUNT,
            (true, true) => MAX_AUDIENCE_SIZE,
            (true, false) => MAX_SPECTATOR_CONNECTION_COUNT,
        };
        loop {
            let same_kind = self.connections.iter().enumerate().filter(|(_, connection)| {
                connection.get_grant().get_seats() == seats && connection.is_pending() == is_pending
            });
            if same_kind.clone().count() + spare_count <= limit {
                return;
            }
            let index = choose_evicted_index(now_us, same_kind).expect("the count is above the limit");
            match is_pending {
                true => _ = self.take_connection(index),
                false => self.remove(index),
            }
        }
    }

    pub fn get_seats_in_contact(&self, since_us: u64) -> SeatSet {
        let players = self.connections.iter().take(self.player_count);
        let heard = players.filter(|player| player.is_established() && player.get_last_received_us() >= since_us);
        SeatSet(heard.fold(0, |bits, player| bits | player.get_grant().get_seats().0))
    }

    pub fn has_spectators(&self) -> bool {
        self.connections.len() > self.player_count
    }

    /// Removes idle spectators. A player's connections stay, so that the first datagram of a return is recognized.
    pub fn remove_idle(&mut self, now_us: u64) {
        for index in (self.player_count..self.ids.len()).rev() {
            let connection = &self.connections[index];
            let timeout_us = if connection.is_established() { IDLE_TIMEOUT_US } else { HANDSHAKE_TIMEOUT_US };
            if now_us > connection.get_last_received_us() + timeout_us {
                self.remove(index);
            }
        }
        if self.ids.is_empty() {
            *self = Self::default();
        }
    }

    /// Removes a connection for good.
    pub fn remove(&mut self, index: usize) {
        let connection = self.take_connection(index);
        self.cold.cookie_issuer.revoke_cookies(connection.get_grant().get_seats(), connection.get_cookie_serial());
    }

    /// Removes a connection, and leaves its cookie valid.
    fn take_connection(&mut self, index: usize) -> Connection {
        self.ids.remove(index);
        let connection = self.connections.remove(index);
        self.player_count -= usize::from(!connection.is_spectator());
        connection
    }
}
