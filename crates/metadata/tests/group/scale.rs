//! What large clusters cost. Run with `--nocapture` for the figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use framelog_metadata::{Request, Response};
use framelog_protocol::RoomId;
use rand::Rng;

use crate::backend::{RETENTION, build_key};
use crate::harness::{Harness, MS, SECOND, Ticket};

fn count_datagrams(harness: &mut Harness, action: impl FnOnce(&mut Harness)) -> u64 {
    let (end_us, first_count) = (harness.now_us + 20 * SECOND, harness.sent_count);
    action(harness);
    harness.run_for(end_us - harness.now_us);
    harness.sent_count - first_count
}

fn start_large_cluster(server_count: usize) -> Harness {
    let mut harness = Harness::new(server_count, 1);
    for index in 0..server_count {
        harness.start_servers([index]);
        harness.run_for(SECOND / server_count as u64);
    }
    let duration_ms = 1000 + harness.wait_until_ready(20 * SECOND) / MS;
    println!("{server_count} servers: ready after {duration_ms} ms and {} datagrams", harness.sent_count);
    harness.run_for(2 * SECOND);
    harness
}

/// Asserts that a crash and a restart cost at most 20 datagrams for each server, beyond the idle rate.
fn check_restart_costs(server_count: usize) {
    let mut harness = start_large_cluster(server_count);
    let idle_count = count_datagrams(&mut harness, |_| {});
    println!("idle: {idle_count} datagrams in 20 s");
    for role in ["other", "follower", "leader"] {
        let (leader, voters) = (harness.find_leader(), harness.list_voters());
        let get_role = |index: &usize| {
            ["other", "follower", "leader"][usize::from(voters.contains(index)) + usize::from(*index == leader)]
        };
        let index = (0..server_count).find(|index| get_role(index) == role).unwrap();
        let count = count_datagrams(&mut harness, |harness| {
            harness.cut_power([index]);
            harness.run_for(8 * SECOND);
            harness.start_servers([index]);
            harness.wait_until_ready(3 * SECOND);
        });
        println!("{role}: {} more", count as i64 - idle_count as i64);
        assert!(count < idle_count + 20 * server_count as u64);
    }
}

#[test]
fn a_restart_among_150_servers_costs_few_datagrams() {
    check_restart_costs(150);
}

#[test]
#[ignore = "takes half a minute"]
fn a_restart_among_1000_servers_costs_under_20000_datagrams() {
    check_restart_costs(1000);
}

/// Keyed creations at random servers. Each room ends `match_us` after its creation.
#[derive(Default)]
struct Load {
    match_us: u64,
    /// The key, the room if it has an id, and the start of each creation in progress.
    creations: BTreeMap<Ticket, (u64, Option<RoomId>, u64)>,
    key_count: u64,
    live_rooms: VecDeque<(u64, RoomId)>,
    latencies_us: Vec<u64>,
}

impl Load {
    fn run_for(&mut self, harness: &mut Harness, rate: u64, duration_us: u64) {
        let running = harness.list_running();
        let draw_server = |harness: &mut Harness| running[harness.random.random_range(0..running.len())];
        for step in 0..duration_us / MS {
            for _ in step * rate / 1000..(step + 1) * rate / 1000 {
                self.key_count += 1;
                let (index, key_hash) = (draw_server(harness), Some(build_key(self.key_count).key_hash));
                self.creations.insert(
                    harness.submit_request(index, Request::BeginCreation { key_hash }),
                    (self.key_count, None, harness.now_us),
                );
            }
            while let Some(&(_, room_id)) = self.live_rooms.front().filter(|(end_us, _)| *end_us <= harness.now_us) {
                self.live_rooms.pop_front();
                let index = draw_server(harness);
                harness.call_server(index, |metadata| {
                    metadata.submit_request(Request::EndRoom { room_id, retention: RETENTION }, None)
                });
            }
            harness.run_for(MS);
            for (ticket, (answered_us, result)) in std::mem::take(&mut harness.results) {
                match (self.creations.remove(&ticket), result) {
                    (Some((key_index, None, started_us)), Ok(Response::NewRoomId(room_id))) => {
                        let request = Request::RegisterRoom { room_id, key: Some(build_key(key_index)) };
                        self.creations
                            .insert(harness.submit_request(ticket.0, request), (key_index, Some(room_id), started_us));
                    }
                    (Some((_, Some(room_id), started_us)), Ok(Response::Registered)) => {
                        self.latencies_us.push(answered_us - started_us);
                        self.live_rooms.push_back((answered_us + self.match_us, room_id));
                    }
                    (None, Ok(Response::Done)) => {}
                    (_, result) => panic!("unexpected {result:?}"),
                }
            }
        }
    }

    /// Prints the leader's load, and returns the p99 and the maximum of the latency.
    fn measure(&mut self, harness: &mut Harness, action: impl FnOnce(&mut Self, &mut Harness)) -> (u64, u64) {
        harness
            .servers
            .iter_mut()
            .for_each(|server| (server.datagram_count, server.sent_bytes, server.busy_time) = (0, 0, Duration::ZERO));
        self.latencies_us.clear();
        let started_us = harness.now_us;
        action(self, harness);
        let (duration_s, leader) =
            ((harness.now_us - started_us) as f64 / 1e6, &harness.servers[harness.find_leader()]);
        self.latencies_us.sort_unstable();
        let [p50, p99, max] =
            [500, 990, 1000].map(|permille| self.latencies_us[(self.latencies_us.len() - 1) * permille / 1000]);
        println!(
            "{:.0} creations/s, p50 {p50}, p99 {p99}, max {max} µs; leader: {:.0} datagrams/s, sends {:.1} MB/s, {:.1}% of a core, disk {} MB",
            self.latencies_us.len() as f64 / duration_s,
            leader.datagram_count as f64 / duration_s,
            leader.sent_bytes as f64 / duration_s / 1e6,
            100.0 * leader.busy_time.as_secs_f64() / duration_s,
            leader.disk.count_bytes() / 1_000_000,
        );
        (p99, max)
    }

    fn kill_leader(&mut self, harness: &mut Harness) {
        let leader = harness.find_leader();
        harness.kill_servers([leader]);
        self.creations.retain(|ticket, _| ticket.0 != leader);
    }
}

#[test]
#[ignore = "takes half a minute"]
fn twelve_servers_create_8300_rooms_a_second_through_the_death_of_the_leader() {
    let (mut harness, mut load) = (Harness::start_cluster(12, 1), Load { match_us: 10 * SECOND, ..Load::default() });
    load.run_for(&mut harness, 8300, 10 * SECOND);
    load.measure(&mut harness, |load, harness| load.run_for(harness, 8300, 10 * SECOND));
    let (p99_us, max_us) = load.measure(&mut harness, |load, harness| {
        load.kill_leader(harness);
        load.run_for(harness, 8300, 60 * SECOND);
    });
    assert!(p99_us < 100 * MS && max_us < SECOND);
}

#[test]
fn reordering_and_loss_do_not_multiply_the_appends() {
    for loss_ratio in [0.0, 0.01] {
        let (mut harness, mut load) = (Harness::start_cluster(12, 1), Load { match_us: 0, ..Load::default() });
        harness.loss_ratio = loss_ratio;
        load.measure(&mut harness, |load, harness| load.run_for(harness, 25_000, SECOND));
        // A creation and its end take 90 bytes in each of eight appends, and 150 bytes of responses.
        assert!(harness.servers[harness.find_leader()].sent_bytes < 2 * 25_000 * (8 * 90 + 150));
    }
}

#[test]
#[ignore = "a measurement"]
fn deep_highest_rates_of_twelve_servers() {
    for rate in [25_000, 50_000] {
        let (mut harness, mut load) = (Harness::start_cluster(12, 1), Load { match_us: SECOND, ..Load::default() });
        load.run_for(&mut harness, rate, SECOND);
        assert!(load.measure(&mut harness, |load, harness| load.run_for(harness, rate, 3 * SECOND)).0 < 100 * MS);
    }
}

#[test]
#[ignore = "needs 10 GB and 15 minutes"]
fn deep_3000_servers_with_a_million_and_a_half_rooms() {
    let (mut harness, mut load) = (start_large_cluster(3000), Load { match_us: 180 * SECOND, ..Load::default() });
    load.run_for(&mut harness, 8333, 182 * SECOND);
    load.measure(&mut harness, |load, harness| load.run_for(harness, 8333, 20 * SECOND));
    println!("{:?}", harness.get_status(harness.find_leader()).registry_size);
    let (_, max_us) = load.measure(&mut harness, |load, harness| {
        load.kill_leader(harness);
        load.run_for(harness, 8333, 15 * SECOND);
    });
    assert!(max_us < SECOND && harness.list_voters().len() == 9);

    let running = harness.list_running();
    harness.cut_power(running.clone());
    harness.start_servers(running.clone());
    let ticket = harness
        .start_call(running[0], |metadata| metadata.submit_request(Request::ExpireResults { min_age_s: 9999 }, None));
    let duration_us = harness.wait_until(60 * SECOND, |harness| harness.results.contains_key(&ticket));
    println!("after a power loss of all: first answer after {} ms", duration_us / MS);
}

#[test]
fn an_idle_server_without_a_vote_wakes_a_few_times_a_second() {
    let mut harness = start_large_cluster(60);
    let index = (0..60).find(|index| !harness.list_voters().contains(index)).unwrap();
    let mut deadlines_us = std::collections::BTreeSet::new();
    for _ in 0..10_000 {
        harness.run_for(MS);
        deadlines_us.insert(harness.get_metadata(index).get_deadline_us());
    }
    assert!(deadlines_us.len() <= 80, "{} deadlines in 10 s", deadlines_us.len());
}

/// The voters do not hear each other, as if they were starved of CPU.
#[test]
fn servers_that_wait_for_their_first_leader_send_each_voter_under_400_datagrams_a_second() {
    let mut harness = Harness::new(400, 1);
    harness.start_servers(0..400);
    harness.wait_until(10 * SECOND, |harness| (0..3).all(|index| harness.get_status(index).cluster_id.is_some()));
    (0..3).for_each(|index| harness.cut_links.extend((0..3).map(|other| (index, other))));
    harness.run_for(3 * SECOND);
    let first_count = harness.servers[0].datagram_count;
    harness.run_for(5 * SECOND);
    // The count includes the answers.
    let rate = (harness.servers[0].datagram_count - first_count) / 2 / 5;
    assert!(rate < 400, "{rate} datagrams a second");
}
