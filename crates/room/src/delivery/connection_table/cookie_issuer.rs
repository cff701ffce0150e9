//! Issues the cookies of one connection table, and accepts each only while its channel cannot have been used.

use framelog_protocol::{ConnectionId, HandshakeNonce, Hello, SeatSet, WelcomeCookie};

use crate::Host;

#[derive(Default)]
pub(super) struct CookieIssuer {
    /// Drawn for the first cookie, and only in memory: a table that has lost `min_serials` accepts no earlier cookie.
    key: Option<[u8; 32]>,
    next_serial: u64,
    /// The lowest valid serial of each player's seats, and of all spectators.
    min_serials: Vec<(SeatSet, u64)>,
}

impl CookieIssuer {
    /// Returns a new cookie for `hello`, with its server nonce.
    pub fn issue_cookie(
        &mut self,
        hello: &Hello,
        connection_id: ConnectionId,
        claim_count: u8,
        host: &mut impl Host,
    ) -> (WelcomeCookie, HandshakeNonce) {
        let key = self.key.get_or_insert_with(|| std::array::from_fn(|_| host.get_random() as u8));
        let cookie = WelcomeCookie { connection_id, serial: self.next_serial, claim_count };
        self.next_serial += 1;
        (cookie, cookie.seal(key, hello))
    }

    pub fn verify_cookie(
        &self,
        hello: &Hello,
        connection_id: ConnectionId,
        server_nonce: HandshakeNonce,
    ) -> Option<WelcomeCookie> {
        let cookie = WelcomeCookie::open(self.key.as_ref()?, hello, connection_id, server_nonce)?;
        let is_revoked =
            |&(seats, min_serial): &(SeatSet, u64)| seats == hello.grant.get_seats() && cookie.serial < min_serial;
        (!self.min_serials.iter().any(is_revoked)).then_some(cookie)
    }

    /// Revokes the cookies of `seats` up to `serial`. A second channel from one cookie would reuse nonces and accept replays.
    pub fn revoke_cookies(&mut self, seats: SeatSet, serial: u64) {
        match self.min_serials.iter_mut().find(|(other_seats, _)| *other_seats == seats) {
            Some((_, min_serial)) => *min_serial = (serial + 1).max(*min_serial),
            None => self.min_serials.push((seats, serial + 1)),
        }
    }
}

impl std::fmt::Debug for CookieIssuer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CookieIssuer").field("next_serial", &self.next_serial).finish_non_exhaustive()
    }
}
