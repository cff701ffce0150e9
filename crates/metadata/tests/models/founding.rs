//! A cluster's first start. The first `seed_count` servers are the seeds of all.
//!
//! Observations are steps of their own, so they can be stale. Any seed may propose and activate, which covers every choice
//! of the lowest. An operator can name a dead seed, and restart a founding whose records differ.

use stateright::{Model, Property};

use crate::Outcome::{Forked, Safe};
use crate::{PROGRESS, SAFETY, assert_outcome, require_condition};

const MAX_SERVER_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    round: u8,
    record: Option<u8>,
    is_active: bool,
    /// A bit for each other server that was seen with the same `record`, and inactive.
    agreeing_servers: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; MAX_SERVER_COUNT],
    /// A bit for each record that has been active.
    activated_records: u32,
    record_count: u8,
    wipe_count: u8,
    restart_count: u8,
    /// Server 0 is gone, and the operator has named it.
    has_lost_seed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Observe {
        observer: usize,
        peer: usize,
    },
    /// Proposes a record, or activates the accepted one.
    Advance(usize),
    Wipe(usize),
    LoseSeed,
    Restart(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    MajorityOfSeeds,
    NoAcceptance,
    SecondAcceptance,
    /// The operator's command activates a record at once.
    ForcedActivation,
}

#[derive(Clone, Copy, Debug)]
struct Budget {
    bug: Option<Bug>,
    server_count: usize,
    seed_count: usize,
    wipe_count: u8,
    restart_count: u8,
    loses_seed: bool,
}

impl Model for Budget {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((self.loses_seed && !state.has_lost_seed).then_some(Action::LoseSeed));
        let running = usize::from(state.has_lost_seed)..self.server_count;
        for index in running.clone() {
            actions.extend((state.restart_count < self.restart_count).then_some(Action::Restart(index)));
            let peers = running.clone().filter(|peer| *peer != index);
            actions.extend(peers.map(|peer| Action::Observe { observer: index, peer }));
            actions.extend((index < self.seed_count).then_some(Action::Advance(index)));
            actions.extend((state.wipe_count < self.wipe_count).then_some(Action::Wipe(index)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Observe { observer, peer: peer_index } => {
                let (server, peer) = (&mut state.servers[observer], previous.servers[peer_index]);
                require_condition(!server.is_active)?;
                let can_accept = server.record.is_none() || self.bug == Some(Bug::SecondAcceptance);
                let is_new_record = peer.record.is_some() && peer.record != server.record && peer.round == server.round;
                if peer.is_active || peer.round > server.round || is_new_record && can_accept {
                    *server = Server { agreeing_servers: 0, ..peer };
                } else {
                    require_condition(
                        (peer.round, peer.record) == (server.round, server.record) && observer < self.seed_count,
                    )?;
                    server.agreeing_servers |= 1 << peer_index;
                }
            }
            Action::Advance(index) => {
                let server = &mut state.servers[index];
                let servers = std::mem::take(&mut server.agreeing_servers) | 1 << index;
                let seeds = (servers | u8::from(previous.has_lost_seed)) % (1 << self.seed_count);
                let max_missing_count = usize::from(self.bug == Some(Bug::MajorityOfSeeds));
                let has_seeds = self.seed_count - seeds.count_ones() as usize <= max_missing_count;
                require_condition(!server.is_active && servers.count_ones() >= 3 && has_seeds)?;
                server.is_active = server.record.is_some()
                    || self.bug == Some(Bug::NoAcceptance)
                    || previous.has_lost_seed && self.bug == Some(Bug::ForcedActivation);
                if server.record.is_none() {
                    server.record = Some(state.record_count);
                    state.record_count += 1;
                }
                state.activated_records |= u32::from(server.is_active) << server.record?;
            }
            Action::Wipe(index) => {
                state.servers[index] = Server::default();
                state.wipe_count += 1;
            }
            Action::LoseSeed => state.has_lost_seed = true,
            // The server may have seen the rival records at any earlier time.
            Action::Restart(index) => {
                let Server { round, is_active, .. } = previous.servers[index];
                require_condition(!is_active && previous.record_count > 1)?;
                state.servers[index] = Server { round: round + 1, ..Server::default() };
                state.restart_count += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.activated_records.count_ones() <= 1),
            Property::sometimes(PROGRESS, |budget: &Self, state: &State| {
                (state.has_lost_seed, state.restart_count) == (budget.loses_seed, budget.restart_count)
                    && state.servers[usize::from(state.has_lost_seed)..budget.server_count]
                        .iter()
                        .all(|server| server.is_active)
            }),
        ]
    }
}

const THREE_SEEDS: Budget =
    Budget { bug: None, server_count: 4, seed_count: 3, wipe_count: 2, restart_count: 0, loses_seed: false };
const LOST_SEED: Budget = Budget { server_count: 5, wipe_count: 0, loses_seed: true, ..THREE_SEEDS };
const COMPETITORS: Budget = Budget { wipe_count: 0, restart_count: 2, ..THREE_SEEDS };

#[test]
fn one_cluster_forms_unless_every_seed_is_wiped() {
    assert_outcome(Safe, THREE_SEEDS);
    assert_outcome(Safe, Budget { seed_count: 2, wipe_count: 1, ..THREE_SEEDS });
    assert_outcome(Safe, Budget { seed_count: 1, wipe_count: 0, ..THREE_SEEDS });
    assert_outcome(Forked, Budget { wipe_count: 3, ..THREE_SEEDS });
}

#[test]
fn an_operator_founds_one_cluster_without_a_seed_or_after_competing_records() {
    assert_outcome(Safe, LOST_SEED);
    assert_outcome(Safe, Budget { server_count: 4, wipe_count: 1, ..LOST_SEED });
    assert_outcome(Safe, COMPETITORS);
    // A restart takes the records from the other seeds, so the only one that has activated its record must stay.
    assert_outcome(Forked, Budget { wipe_count: 1, ..COMPETITORS });
}

#[test]
fn finds_planted_bugs() {
    assert_outcome(Forked, Budget { bug: Some(Bug::ForcedActivation), ..LOST_SEED });
    for bug in [Bug::MajorityOfSeeds, Bug::NoAcceptance, Bug::SecondAcceptance] {
        assert_outcome(Forked, Budget { bug: Some(bug), ..THREE_SEEDS });
    }
}
