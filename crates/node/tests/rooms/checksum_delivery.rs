//! Every checksum reaches a comparison, through relays, loss between servers, failovers and restarts.

use std::cell::Cell;
use std::rc::Rc;

use framelog_client::{RoomSettings, SeatSet, SessionConfig};
use framelog_cluster::{ApiRequest, ApiResponse, ChecksumAgreement};
use framelog_testkit::{Restart, World};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const FRAME_LIMIT: u32 = 300;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Failover,
    RestartOfAllServers,
}

/// A match in which the first player's game has a wrong checksum for the frames that one step confirms.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    player_count: usize,
    /// The number of seats of the first player. Each other player has one.
    first_seat_count: usize,
    input_bytes: usize,
    rtts_ms: [u64; 2],
    /// The index of the player that reaches only the followers.
    relayed_player: Option<usize>,
    peer_loss_probability: f64,
    desync_frame: u32,
    /// The fault, and the confirmed frame count of the first player at which it occurs.
    fault: Option<(Fault, u32)>,
}

impl Scenario {
    fn generate(rng: &mut StdRng) -> Self {
        Self {
            player_count: 2,
            first_seat_count: 1,
            input_bytes: 8,
            rtts_ms: [(); 2].map(|()| rng.random_range(10..200)),
            relayed_player: None,
            peer_loss_probability: 0.0,
            desync_frame: rng.random_range(150..200),
            fault: None,
        }
    }

    fn add_fault(self, fault: Fault, rng: &mut StdRng) -> Self {
        Self { fault: Some((fault, self.desync_frame + rng.random_range(0..25))), ..self }
    }

    /// Returns the agreement and the first differing frame of the result.
    fn play_match(mut self, rng: &mut StdRng) -> (ChecksumAgreement, Option<u32>) {
        let settings = RoomSettings::new(self.first_seat_count + self.player_count - 1, 60, self.input_bytes);
        let seat_groups =
            Vec::from_iter((self.first_seat_count > 1).then(|| SeatSet::from_count(self.first_seat_count)));
        let mut world = World::with_room(settings.with_frame_limit(FRAME_LIMIT), seat_groups);
        for index in 0..self.player_count {
            world.add_player(&world.get_token(index), SessionConfig::default());
        }
        for (player, rtt_ms) in world.players.iter_mut().zip(self.rtts_ms) {
            player.set_rtt_ms(rtt_ms);
            player.change_probability = 1.0;
        }
        let leader = world.find_leading_node().unwrap();
        if let Some(index) = self.relayed_player {
            world.players[index].uplink.is_blocked[leader] = true;
            world.players[index].downlink.is_blocked[leader] = true;
        }
        let (deadline_us, mut was_relayed) = (world.now_us + 30_000_000, false);
        while !world.players.iter().all(|player| player.session.is_closed()) {
            assert!(world.now_us < deadline_us, "the match did not end: {self:?}");
            let frame_count = world.players[0].get_confirmed_frame_count();
            world.players[0].desync_frame = Some(self.desync_frame).filter(|frame| frame_count <= *frame);
            was_relayed |= world.players.iter().any(|player| player.session.get_network_stats().is_relayed);
            if let Some((fault, _)) = self.fault.take_if(|(_, fault_frame_count)| frame_count >= *fault_frame_count) {
                inject_fault(&mut world, fault);
            }
            for is_blocked in world.is_peer_link_blocked.as_flattened_mut() {
                *is_blocked = rng.random_bool(self.peer_loss_probability);
            }
            world.run_for_ms(1);
        }
        assert!(was_relayed || self.relayed_player.is_none(), "no player was relayed: {self:?}");
        world.is_peer_link_blocked = Default::default();
        let response = world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id });
        let ApiResponse::Room(room) = response else { panic!("the room did not end: {response:?}") };
        (room.get_checksum_verdict().unwrap().agreement, room.desync.map(|desync| desync.frame))
    }
}

fn inject_fault(world: &mut World, fault: Fault) {
    match fault {
        Fault::Failover => world.is_running[world.get_leader()] = false,
        Fault::RestartOfAllServers => world.start_nodes(0..3, Restart::Process),
    }
}

fn check_scenarios(seed_count: u64, adapt_scenario: impl Fn(Scenario, &mut StdRng) -> Scenario) {
    let wrong_results = Vec::from_iter((0..seed_count).filter_map(|seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let scenario = adapt_scenario(Scenario::generate(rng), rng);
        let result = scenario.play_match(rng);
        (result != (ChecksumAgreement::Disagreed, Some(scenario.desync_frame)))
            .then(|| format!("seed {seed}: {result:?} for {scenario:?}"))
    }));
    assert!(wrong_results.is_empty(), "{} wrong results:\n{}", wrong_results.len(), wrong_results.join("\n"));
}

#[test]
#[should_panic(expected = "wrong results")]
fn known_issue_short_desync_is_found_beside_large_inputs_with_or_without_a_relay() {
    check_scenarios(24, |scenario, rng| Scenario {
        first_seat_count: rng.random_range(1..=7),
        input_bytes: rng.random_range(64..=128),
        relayed_player: rng.random_bool(0.75).then_some(0),
        ..scenario
    });
}

#[test]
#[should_panic(expected = "wrong results")]
fn known_issue_short_desync_is_found_through_a_relay_with_loss_between_servers() {
    check_scenarios(24, |scenario, rng| Scenario {
        relayed_player: Some(rng.random_range(0..2)),
        peer_loss_probability: 0.15,
        ..scenario
    });
}

#[test]
#[should_panic(expected = "wrong results")]
fn known_issue_short_desync_is_found_through_a_restart_of_all_servers() {
    check_scenarios(24, |scenario, rng| scenario.add_fault(Fault::RestartOfAllServers, rng));
}

#[test]
#[should_panic(expected = "wrong results")]
fn known_issue_short_desync_is_found_through_random_combinations_of_faults() {
    check_scenarios(32, |scenario, rng| {
        let fault = if rng.random() { Fault::Failover } else { Fault::RestartOfAllServers };
        Scenario {
            player_count: rng.random_range(2..=4),
            first_seat_count: rng.random_range(1..=3),
            input_bytes: if rng.random() { 8 } else { 117 },
            relayed_player: rng.random::<bool>().then(|| rng.random_range(0..2)),
            peer_loss_probability: rng.random_range(0.0..0.1),
            ..scenario.add_fault(fault, rng)
        }
    });
}

/// A final batch that was built for the previous leader omits what that one has acknowledged.
#[test]
#[should_panic(expected = "wrong results")]
fn known_issue_short_desync_is_found_through_a_restart_at_the_end_of_the_match() {
    check_scenarios(48, |scenario, rng| Scenario {
        rtts_ms: [(); 2].map(|()| rng.random_range(100..190)),
        relayed_player: rng.random_bool(0.25).then(|| rng.random_range(0..2)),
        desync_frame: FRAME_LIMIT - rng.random_range(10..20),
        fault: Some((Fault::RestartOfAllServers, FRAME_LIMIT - rng.random_range(0..5))),
        ..scenario
    });
}

/// Returns a duel whose seat 0 sends batches like a game of an earlier release, and the first frame of its latest batch.
fn start_duel_with_earlier_release() -> (World, Rc<Cell<u32>>) {
    let (mut world, first_frame) = (World::start_match(), Rc::new(Cell::new(0)));
    let recorded_frame = first_frame.clone();
    world.players[0].edit_upstream = Box::new(move |message| {
        if let Some(batch) = &mut message.checksums {
            batch.high_halves = None;
            recorded_frame.set(batch.first_frame);
        }
    });
    (world, first_frame)
}

/// Such a game does not repeat acknowledged checksums to a leader that has restarted.
#[test]
#[should_panic(expected = "withheld_frame")]
fn known_issue_checksums_of_an_earlier_release_are_acknowledged_only_once_they_are_compared() {
    let (mut world, first_frame) = start_duel_with_earlier_release();
    let withheld_frame = world.players[1].get_confirmed_frame_count();
    world.players[1].edit_upstream = Box::new(|message| message.checksums = None);
    world.run_for_ms(700);
    assert!((1..=withheld_frame).contains(&first_frame.get()), "{first_frame:?}, withheld_frame = {withheld_frame}");
    world.players[1].edit_upstream = Box::new(|_| {});
    world.run_for_ms(1500);
    assert!(first_frame.get() > withheld_frame + 40, "{first_frame:?}, withheld_frame = {withheld_frame}");
}
