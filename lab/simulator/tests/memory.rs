//! A server's heap as the cluster grows. It is a binary of its own, because it replaces the global allocator.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

/// The member list takes about 200 bytes of this, and the replay protection of closed links most of the rest.
const MAX_BYTES_PER_MEMBER: usize = 300;

/// Returns the mean heap of a server, with one room for every four servers.
fn measure_mean_heap_bytes(server_count: usize) -> usize {
    let mut scenario = Scenario::parse(include_str!("../../../scenarios/steady.toml")).unwrap();
    (scenario.warmup_s, scenario.duration_s) = (2.0, 0.5);
    scenario.size.single_machine.servers = server_count;
    scenario.size.single_machine.rooms = server_count / 4;
    let options = RunOptions {
        measure_heap_bytes: Some(|nodes| -allocation_counter::measure(|| drop(nodes)).bytes_current as usize),
        thread_count: Some(1),
        ..RunOptions::default()
    };
    let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
    assert!(outcome.report.passed, "{}", outcome.report);
    outcome.servers.0.iter().map(|server| server.heap_bytes.unwrap()).sum::<usize>() / server_count
}

#[test]
fn each_member_adds_few_bytes_to_the_heap_of_a_server() {
    let bytes_per_member = (measure_mean_heap_bytes(240) - measure_mean_heap_bytes(60)) / 180;
    assert!(bytes_per_member <= MAX_BYTES_PER_MEMBER, "a member takes {bytes_per_member} bytes");
}
