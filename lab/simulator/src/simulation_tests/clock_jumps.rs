//! A monotonic clock that jumps forward, which a scenario file cannot express.

use super::start_cluster;

#[test]
fn a_jump_of_the_leaders_clock_meets_the_stall_limit() {
    for (tick_hz, server) in (0..3).flat_map(|server| [(10, server), (60, server)]) {
        // A player of each room goes offline at 3 s, so a wait for the players would last until its timeout.
        let class_and_events = format!(
            "players = 3, tick_hz = {tick_hz}, input_bytes = 8, input_changes_per_s = 10, match_length_s = 60, \
             start_at_warmup = true }}]\n\
             client_events = [{{ at_s = 1, kind = 'outage', select = 'seats:0', absence_s = 2"
        );
        let mut simulation = start_cluster(3, 4, &class_and_events);
        simulation.run_until(3_030_000);
        simulation.servers[server].jump_monotonic_clock(simulation.now_us, 10_300_000);
        simulation.run_for_s(3);
        let report = simulation.into_report(None).unwrap();
        assert!(report.metrics.get("stall_max_ms").unwrap() <= 300.0, "tick_hz = {tick_hz}: {report}");
    }
}
