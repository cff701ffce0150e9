//! Whether players can reach this node at the address that it advertises. See journal/placement/unreachable-servers.md.
//!
//! Servers often cannot reach each other's public addresses, or their own, so a failed probe proves nothing by itself.
//! The players are the evidence: each of them keeps a connection to every replica of its room.

use framelog_cluster::ClientAddressState;

/// The maintenance cycles, of a second each, in which players play and none is heard. Their keepalives come every 3 s.
const SILENT_CYCLE_LIMIT: u32 = 5;
/// One player's silence may be that player's own routes.
const MIN_SILENT_PLAYER_COUNT: usize = 2;
/// A node that one in this many players does not reach is unreachable too, as if only its gateway or one address family works.
const NO_CONTACT_SHARE_DIVISOR: usize = 3;
/// Only a player can show that the address works again, so after this long the node follows a room as a trial.
const TRIAL_DELAY_US: u64 = 60_000_000;
const PROBE_INTERVAL_US: u64 = 100_000;

/// Its first byte is no packet kind.
type Probe = [u8; 16];

#[derive(Debug)]
pub(crate) struct Reachability {
    probe: Probe,
    /// The probes sent since another node began to advertise the same address.
    probe_count: u32,
    next_probe_us: u64,
    has_duplicate: bool,
    /// Each host receives its own probe then, which proves nothing.
    has_loopback_duplicate: bool,
    /// A datagram for the advertised address has arrived here at some time.
    is_address_proven: bool,
    /// These three cover the current cycle.
    has_received_client_packet: bool,
    playing_player_count: usize,
    no_contact_player_count: usize,
    silent_cycle_count: u32,
    /// Rises with each cycle in which some players were heard and too many were not, and falls with any other.
    partial_cycle_count: u32,
    /// Until then the node counts as unreachable, although it hears some players.
    partial_until_us: Option<u64>,
    trial_start_us: u64,
}

impl Reachability {
    pub fn new(mut random_bytes: Probe) -> Self {
        random_bytes[0] = 0;
        Self {
            probe: random_bytes,
            probe_count: 0,
            next_probe_us: 0,
            has_duplicate: false,
            has_loopback_duplicate: false,
            is_address_proven: false,
            has_received_client_packet: false,
            playing_player_count: 0,
            no_contact_player_count: 0,
            silent_cycle_count: 0,
            partial_cycle_count: 0,
            partial_until_us: None,
            trial_start_us: 0,
        }
    }

    /// Notes an authentic message on a connection, whose handshake has needed both directions.
    #[inline]
    pub fn record_client_message(&mut self) {
        (self.has_received_client_packet, self.is_address_proven) = (true, true);
    }

    /// Notes a local replica that has recently got a frame with the inputs of `player_count` players, of whom
    /// `no_contact_count` do not reach it.
    pub fn record_playing_players(&mut self, player_count: usize, no_contact_count: usize) {
        self.no_contact_player_count += no_contact_count;
        self.playing_player_count += player_count;
    }

    /// Returns whether a datagram for the advertised address has arrived here since the start.
    pub fn is_address_proven(&self) -> bool {
        self.is_address_proven
    }

    pub fn finish_cycle(&mut self, now_us: u64) {
        let is_on_trial = self.silent_cycle_count >= SILENT_CYCLE_LIMIT;
        if self.has_received_client_packet {
            self.silent_cycle_count = 0;
        } else if self.playing_player_count >= if is_on_trial { 1 } else { MIN_SILENT_PLAYER_COUNT } {
            self.silent_cycle_count = self.silent_cycle_count.saturating_add(1);
            self.trial_start_us = now_us + TRIAL_DELAY_US;
        }
        let is_partial = (MIN_SILENT_PLAYER_COUNT..self.playing_player_count).contains(&self.no_contact_player_count)
            && NO_CONTACT_SHARE_DIVISOR * self.no_contact_player_count >= self.playing_player_count;
        self.partial_cycle_count = if is_partial {
            SILENT_CYCLE_LIMIT.min(self.partial_cycle_count + 1)
        } else {
            self.partial_cycle_count.saturating_sub(1)
        };
        self.partial_until_us.take_if(|until_us| now_us >= *until_us);
        if self.partial_cycle_count >= SILENT_CYCLE_LIMIT {
            self.partial_until_us = Some(now_us + TRIAL_DELAY_US);
        }
        (self.has_received_client_packet, self.playing_player_count, self.no_contact_player_count) = (false, 0, 0);
    }

    /// Sets whether another running node advertises the same address.
    pub fn set_duplicate(&mut self, has_duplicate: bool) {
        self.has_duplicate = has_duplicate;
        self.probe_count *= u32::from(has_duplicate);
    }

    /// Sets whether the address is loopback, and a node on another host advertises it too.
    pub fn set_loopback_duplicate(&mut self, has_loopback_duplicate: bool) {
        self.has_loopback_duplicate = has_loopback_duplicate;
    }

    /// Returns a datagram to send to the advertised address. Of two nodes that advertise it, one gets its own back.
    pub fn poll_probe(&mut self, now_us: u64) -> Option<&[u8]> {
        if !self.has_duplicate || self.is_address_proven || now_us < self.next_probe_us {
            return None;
        }
        (self.probe_count, self.next_probe_us) = (self.probe_count.saturating_add(1), now_us + PROBE_INTERVAL_US);
        Some(&self.probe)
    }

    /// Returns whether `datagram` is this node's probe.
    pub fn handle_probe(&mut self, datagram: &[u8]) -> bool {
        let is_probe = datagram == self.probe;
        self.is_address_proven |= is_probe;
        is_probe
    }

    pub fn get_state(&self) -> ClientAddressState {
        if self.probe_count > 1 && !self.is_address_proven || self.has_loopback_duplicate {
            ClientAddressState::Duplicate
        } else if self.silent_cycle_count >= SILENT_CYCLE_LIMIT || self.partial_until_us.is_some() {
            ClientAddressState::Unreachable
        } else {
            ClientAddressState::Usable
        }
    }

    /// A node that some players reach only ranks last: that may hold for every node at once.
    pub fn can_accept_rooms(&self, now_us: u64) -> bool {
        match self.get_state() {
            ClientAddressState::Usable => true,
            ClientAddressState::Unreachable => {
                self.silent_cycle_count < SILENT_CYCLE_LIMIT || now_us >= self.trial_start_us
            }
            ClientAddressState::Duplicate => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use ClientAddressState::{Duplicate, Unreachable, Usable};

    use super::*;

    fn run_playing_cycles(reachability: &mut Reachability, cycle_count: u32) {
        for _ in 0..cycle_count {
            reachability.record_playing_players(2, 2);
            reachability.finish_cycle(0);
        }
    }

    #[test]
    fn silence_counts_only_while_players_reach_other_replicas() {
        let mut reachability = Reachability::new([1; 16]);
        (0..100).for_each(|_| reachability.finish_cycle(0));
        run_playing_cycles(&mut reachability, 4);
        assert_eq!(reachability.get_state(), Usable);
        run_playing_cycles(&mut reachability, 1);
        assert_eq!(reachability.get_state(), Unreachable);
        assert!(!reachability.can_accept_rooms(TRIAL_DELAY_US - 1) && reachability.can_accept_rooms(TRIAL_DELAY_US));
        reachability.record_client_message();
        run_playing_cycles(&mut reachability, 1);
        assert_eq!(reachability.get_state(), Usable);
    }

    #[test]
    fn one_silent_player_is_no_evidence_except_in_a_trial() {
        let mut reachability = Reachability::new([1; 16]);
        for _ in 0..100 {
            reachability.record_playing_players(1, 1);
            reachability.finish_cycle(0);
        }
        assert_eq!(reachability.get_state(), Usable);
        run_playing_cycles(&mut reachability, SILENT_CYCLE_LIMIT);
        reachability.record_playing_players(1, 1);
        reachability.finish_cycle(TRIAL_DELAY_US);
        assert!(!reachability.can_accept_rooms(TRIAL_DELAY_US));
    }

    #[test]
    fn a_third_of_the_players_mark_a_node_that_others_reach_until_the_trial_delay_has_passed() {
        for (player_count, no_contact_count, expected_state) in [(2, 1, Usable), (7, 2, Usable), (6, 2, Unreachable)] {
            let mut reachability = Reachability::new([1; 16]);
            for _ in 0..SILENT_CYCLE_LIMIT {
                reachability.record_client_message();
                reachability.record_playing_players(player_count, no_contact_count);
                reachability.finish_cycle(0);
            }
            reachability.finish_cycle(TRIAL_DELAY_US - 1);
            assert_eq!((reachability.get_state(), reachability.can_accept_rooms(0)), (expected_state, true));
            reachability.finish_cycle(TRIAL_DELAY_US);
            assert_eq!(reachability.get_state(), Usable);
        }
    }

    #[test]
    fn of_two_nodes_with_one_address_only_its_owner_stays_usable() {
        let [mut owner, mut other] = [1, 2].map(|byte| Reachability::new([byte; 16]));
        assert_eq!(owner.poll_probe(0), None);
        owner.set_duplicate(true);
        other.set_duplicate(true);
        for now_us in [0, PROBE_INTERVAL_US] {
            let probes = [&mut owner, &mut other].map(|node| node.poll_probe(now_us).map(<[u8]>::to_vec));
            probes.iter().flatten().for_each(|probe| _ = owner.handle_probe(probe));
        }
        assert_eq!([owner.get_state(), other.get_state()], [Usable, Duplicate]);
        other.set_duplicate(false);
        assert_eq!(other.get_state(), Usable);
    }
}
