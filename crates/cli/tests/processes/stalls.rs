//! Stalls of distant clients with large frames, and freezes on noisy machines. The simulator's tests have the same cases on
//! virtual time.

use framelog_record::FreezeCause;
use framelog_runner::{RunOptions, run_scenario};
use framelog_scenario::{Noise, NoiseSource, Scenario};

use crate::support::{PROGRAM, assert_all_matches_completed, build_scenario_text};

#[test]
#[ignore = "asserts a limit on real time, which needs an idle machine, and takes a minute"]
fn no_fault_of_one_server_stalls_a_distant_client_for_over_300_ms() {
    for fields in [
        "kind = 'power_loss', restart_after_s = 0.3",
        "kind = 'partition', peer = 'clients', duration_s = 3",
        "kind = 'slow_disk', fsync_ms = 5000, duration_s = 4",
    ] {
        let fault = format!("faults = [{{ at_s = 1, target = 'zone:1', expect = 'failover', {fields} }}]");
        let text = build_scenario_text("servers = 3, spectators_per_room = 2", 5.0, "spectators = true");
        let mut scenario = Scenario::parse(&format!("{fault}\n{text}")).unwrap();
        let class = &mut scenario.room_classes[0];
        [class.players, class.tick_hz, class.input_bytes, class.input_changes_per_s] =
            [8.0, 10.0, 128.0, 480.0].map(Into::into);
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 200.0.into();
        scenario.pass.gate.insert("stall_max_ms".into(), 300.0);
        assert_all_matches_completed(&run_scenario(&RunOptions::new(PROGRAM, scenario), |_| {}).unwrap());
    }
}

#[test]
#[ignore = "a freeze of one tick fails it, which needs an idle machine"]
fn timed_noise_on_all_servers_freezes_matches_that_are_otherwise_clean() {
    let source = || Some(NoiseSource { interval_s: 3.5.into(), duration_ms: 280.0.into() });
    for (noise, expected_causes) in [
        (Noise::default(), &[][..]),
        // The servers do not wake at the same instant, so one may suspect another.
        (Noise { pause: source(), slow_sync: None }, &[FreezeCause::ServerPause, FreezeCause::LeaderChange]),
        (Noise { pause: None, slow_sync: source() }, &[FreezeCause::SlowSync, FreezeCause::LeaderChange]),
    ] {
        let mut scenario = Scenario::parse(&build_scenario_text("servers = 3", 3.0, "")).unwrap();
        (scenario.noise, scenario.client.prediction_window_frames) = (noise, 10);
        let report = run_scenario(&RunOptions::new(PROGRAM, scenario), |_| {}).unwrap();
        let expected_share = if expected_causes.is_empty() { 1.0 } else { 0.0 };
        assert_eq!(report.metrics.get("clean_match_share"), Some(expected_share), "{report}");
        let mut causes = report.freezes.all_links.causes.iter().filter(|(_, counts)| counts.freeze_count > 0);
        assert!(causes.all(|(cause, _)| !cause.is_excess() || expected_causes.contains(cause)), "{report}");
    }
}
