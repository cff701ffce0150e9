//! P9 for distant players and spectators with large frames. The simulator's tests have the same cases on virtual time.

use framelog_runner::{RunOptions, run_scenario};
use framelog_scenario::Scenario;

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
