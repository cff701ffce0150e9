//! A cluster's first start. The first `seed_count` servers are the seeds of all four.
//!
//! Observations are steps of their own, so they can be stale. Any seed may propose and activate, which covers every choice
//! of the lowest.

use stateright::{Model, Property};

use crate::Outcome::{Forked, Safe};
use crate::{PROGRESS, SAFETY, assert_outcome, require_condition};

const SERVER_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    record: Option<u8>,
    is_active: bool,
    /// A bit for each other server that was seen with the same `record`, and inactive.
    agreeing_servers: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    servers: [Server; SERVER_COUNT],
    /// A bit for each record that has been active.
    activated_records: u8,
    record_count: u8,
    wipe_count: u8,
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
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    MajorityOfSeeds,
    NoAcceptance,
    SecondAcceptance,
}

#[derive(Clone, Copy, Debug)]
struct Budget {
    bug: Option<Bug>,
    seed_count: usize,
    wipe_count: u8,
}

impl Model for Budget {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..SERVER_COUNT {
            let peers = (0..SERVER_COUNT).filter(|peer| *peer != index);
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
                if peer.is_active || peer.record.is_some() && peer.record != server.record && can_accept {
                    *server = Server { agreeing_servers: 0, ..peer };
                } else {
                    require_condition(peer.record == server.record && observer < self.seed_count)?;
                    server.agreeing_servers |= 1 << peer_index;
                }
            }
            Action::Advance(index) => {
                let server = &mut state.servers[index];
                let servers = std::mem::take(&mut server.agreeing_servers) | 1 << index;
                let missing_count = self.seed_count - (servers % (1 << self.seed_count)).count_ones() as usize;
                let max_missing_count = usize::from(self.bug == Some(Bug::MajorityOfSeeds));
                require_condition(servers.count_ones() >= 3 && missing_count <= max_missing_count)?;
                server.is_active = server.record.is_some() || self.bug == Some(Bug::NoAcceptance);
                if server.record.is_none() {
                    server.record = Some(state.record_count);
                    state.record_count += 1;
                }
                state.activated_records |= u8::from(server.is_active) << server.record?;
            }
            Action::Wipe(index) => {
                state.servers[index] = Server::default();
                state.wipe_count += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.activated_records.count_ones() <= 1),
            Property::sometimes(PROGRESS, |_, state: &State| state.servers.iter().all(|server| server.is_active)),
        ]
    }
}

const THREE_SEEDS: Budget = Budget { bug: None, seed_count: 3, wipe_count: 2 };

#[test]
fn one_cluster_forms_unless_every_seed_is_wiped() {
    assert_outcome(Safe, THREE_SEEDS);
    assert_outcome(Safe, Budget { seed_count: 2, wipe_count: 1, ..THREE_SEEDS });
    assert_outcome(Safe, Budget { seed_count: 1, wipe_count: 0, ..THREE_SEEDS });
    assert_outcome(Forked, Budget { wipe_count: 3, ..THREE_SEEDS });
}

#[test]
fn finds_planted_bugs() {
    for bug in [Bug::MajorityOfSeeds, Bug::NoAcceptance, Bug::SecondAcceptance] {
        assert_outcome(Forked, Budget { bug: Some(bug), ..THREE_SEEDS });
    }
}
