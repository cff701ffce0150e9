//! A server's heap as the cluster or a match grows. This is a separate binary: it replaces the global allocator.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

/// The member list takes about 200 bytes of this, and the copy of the member table about 100. The replay protection of
/// closed links takes most of the rest.
const MAX_BYTES_PER_MEMBER: usize = 400;

/// Returns the mean heap of a server, with one room for every four servers.
fn measure_mean_heap_bytes(server_count: usize) -> usize {
    let mut scenario = Scenario::parse(include_str!("../../../scenarios/steady.toml")).unwrap();
    (scenario.warmup_s, scenario.duration_s) = (2.0, 0.5);
    scenario.size.single_machine.servers = server_count;
    scenario.size.single_machine.rooms = server_count / 4;
    measure_heap_bytes(&scenario).iter().sum::<usize>() / server_count
}

/// Returns the heap of each server once the clients have finished. The ended rooms are then still in memory.
fn measure_heap_bytes(scenario: &Scenario) -> Vec<usize> {
    let options = RunOptions {
        measure_heap_bytes: Some(|mut nodes| {
            // The send queue's capacity follows the last burst, and is larger in the smaller cluster.
            nodes.iter_mut().for_each(|node| *node.get_peer_datagrams() = Default::default());
            -allocation_counter::measure(|| drop(nodes)).bytes_current as usize
        }),
        thread_count: Some(1),
        ..RunOptions::default()
    };
    let outcome = run_scenario(scenario, &options, |_, _| {}).unwrap();
    assert!(outcome.report.passed, "{}", outcome.report);
    outcome.servers.0.iter().map(|server| server.heap_bytes.unwrap()).collect()
}

#[test]
fn each_member_adds_few_bytes_to_the_heap_of_a_server() {
    let bytes_per_member = (measure_mean_heap_bytes(240) - measure_mean_heap_bytes(60)) / 180;
    println!("a member takes {bytes_per_member} bytes");
    assert!(bytes_per_member <= MAX_BYTES_PER_MEMBER);
}

/// Returns the largest heap of a server after the largest room has played for `duration_s`.
fn measure_long_match_heap_bytes(duration_s: f64) -> usize {
    let mut scenario = Scenario::parse(include_str!("../../../scenarios/long-match.toml")).unwrap();
    scenario.duration_s = duration_s;
    // A simulation has no resident memory. The callers compare the heap instead.
    scenario.pass.gate.remove("server_rss_growth_max");
    let heap_bytes = measure_heap_bytes(&scenario);
    println!("after {duration_s} s the servers' heaps have {heap_bytes:?} bytes");
    heap_bytes.into_iter().max().unwrap()
}

#[test]
fn the_heap_does_not_grow_with_a_match() {
    let [early_bytes, late_bytes] = [10.0, 40.0].map(measure_long_match_heap_bytes);
    assert!(late_bytes <= early_bytes + early_bytes / 10);
}

#[test]
#[ignore = "simulates 65 minutes, which takes about 2 minutes"]
fn the_heap_grows_by_at_most_a_tenth_from_minute_5_to_minute_60() {
    let [early_bytes, late_bytes] = [300.0, 3600.0].map(measure_long_match_heap_bytes);
    assert!(late_bytes <= early_bytes + early_bytes / 10);
}
