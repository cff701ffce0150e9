//! Each resource of a simulated machine limits what it should, and nothing else.

use framelog_record::FreezeCause;
use framelog_scenario::{LinkLimit, NoiseSource, Scenario};
use framelog_simulator::{RunOptions, RunOutcome, ServerFigures, run_scenario};

use crate::{ROOM_COUNT, create_scenario, get_metric, simulate_scenario};

fn simulate_without_gates(scenario: &Scenario) -> RunOutcome {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(get_metric(&outcome, "conflicting_frames"), 0.0);
    outcome
}

fn sum_figures(outcome: &RunOutcome, get_figure: impl Fn(&ServerFigures) -> f64) -> f64 {
    outcome.servers.0.iter().map(get_figure).sum()
}

#[test]
fn cpu_time_follows_the_cost_factor() {
    let [share, tripled_share] = [1.0, 3.0].map(|cpu_cost_factor| {
        let mut scenario = create_scenario(3, 1, "");
        scenario.simulated_machines.cpu_cost_factor = cpu_cost_factor;
        sum_figures(&simulate_scenario(&scenario), |server| server.model_cpu_share)
    });
    // Longer turns take more input each, so there are fewer.
    assert!((2.0..3.0).contains(&(tripled_share / share)), "the shares are {share} and {tripled_share}");
}

#[test]
fn a_link_drops_packets_only_above_its_packet_or_byte_rate() {
    for (packets_per_s, mbit_s, expects_drops) in [(5000.0, 5.0, false), (300.0, 5.0, true), (5000.0, 0.2, true)] {
        let link = format!("link = {{ packets_per_s = {packets_per_s}, mbit_s = {mbit_s} }}");
        let fault = format!("{{ at_s = 0, kind = 'limit_link', target = 'all', expect = 'degraded', {link} }}");
        let outcome = simulate_without_gates(&create_scenario(3, 2, &fault));
        assert_eq!(sum_figures(&outcome, |server| server.link_drops_per_s) > 0.0, expects_drops, "{link}");
    }
}

#[test]
fn colocated_players_cross_links_only_while_another_server_leads() {
    let pause = "{ at_s = 0, kind = 'pause', target = 'busiest', expect = 'failover' }";
    let [remote_count, colocated_count, moved_count] =
        [(false, ""), (true, ""), (true, pause)].map(|(is_set, faults)| {
            let mut scenario = create_scenario(3, 2, faults);
            scenario.simulated_machines.colocated_players = is_set;
            scenario.simulated_machines.link = Some(LinkLimit::default());
            let outcome = simulate_scenario(&scenario);
            sum_figures(&outcome, |server| server.link_packets_per_s - server.peer_datagrams_per_s)
        });
    let input_count = (ROOM_COUNT * 3 * 60) as f64;
    assert!(remote_count > input_count && colocated_count < input_count / 10.0, "{remote_count}, {colocated_count}");
    assert!(moved_count > input_count / 2.0, "moved_count is {moved_count}");
}

#[test]
fn pauses_of_threads_and_of_links_freeze_games() {
    for is_link in [false, true] {
        let mut scenario = create_scenario(3, 2, "");
        scenario.client.prediction_window_frames = 2;
        let machines = &mut scenario.simulated_machines;
        *if is_link { &mut machines.link_pause } else { &mut machines.thread_pause } =
            Some(NoiseSource { interval_s: 3.0.into(), duration_ms: 100.0.into() });
        let report = simulate_without_gates(&scenario).report;
        assert!(report.freezes.clean_links.causes[&FreezeCause::ServerPause].freeze_count > 0, "{report}");
    }
}

#[test]
fn a_scenario_sets_the_capacity() {
    let mut scenario = create_scenario(3, 1, "");
    scenario.simulated_machines.room_capacity = Some(2);
    assert!((1.0..ROOM_COUNT as f64).contains(&get_metric(&simulate_without_gates(&scenario), "admitted_rooms")));
}
