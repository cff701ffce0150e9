//! Matches go on with four times the packets that their link carries. The case of the CPUs needs a release build and
//! eight cores: `framelog run scenarios/overloaded-cpus.toml`.

use std::time::Duration;

use framelog_record::Report;
use framelog_runner::{RunEvent, RunOptions, run_scenario};
use framelog_scenario::{FaultKind, Scenario};

use crate::namespaces::{run_isolated, run_script};
use crate::support::PROGRAM;

/// Returns the scenario with as many rooms as one load generator core plays, and with `fault_kind`.
fn create_scenario(room_count: usize, fault_kind: FaultKind) -> Scenario {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/overloaded-cpus.toml")).unwrap();
    let size = &mut scenario.size.single_machine;
    (size.rooms, size.load_generator_cores) = (room_count, Some(1));
    scenario.faults[0].kind = fault_kind;
    // One late player of a busy host exceeds that.
    scenario.pass.gate.remove("latency_recovery_max_ms");
    scenario.pass.gate.insert("resume_max_ms".into(), 5000.0);
    scenario
}

/// The overload lasts for half of the measured time.
#[track_caller]
fn assert_matches_went_on(report: &Report) {
    assert!(report.passed && report.violation_count == 0, "{report}");
    let freeze_share = report.profiles["probe"].get("freeze_share").unwrap();
    assert!(freeze_share < 0.35, "{report}");
}

#[test]
#[ignore = "needs root and four idle cores"]
fn timed_matches_go_on_with_a_quarter_of_the_packets_that_they_need() {
    run_isolated(|| {
        // This fault only marks the time of the limit.
        let scenario = create_scenario(
            120,
            FaultKind::DelayPackets { peer: Default::default(), direction: Default::default(), delay_ms: 0.0.into() },
        );
        let limit_link = || {
            // Each packet counts as 1,500 bytes, which admits 12,800 of the 51,000 in a second.
            run_script("tc qdisc add dev lo root tbf rate 154mbit burst 64k mpu 1500 limit 125000");
            std::thread::sleep(Duration::from_secs(10));
            run_script("tc qdisc del dev lo root");
        };
        let mut limiter = None;
        let report = run_scenario(&RunOptions::new(PROGRAM, scenario), |event| {
            if matches!(event, RunEvent::Notice { message, .. } if message.starts_with("delay_packets")) {
                limiter = Some(std::thread::spawn(limit_link));
            }
        });
        limiter.expect("the fault was announced").join().unwrap();
        assert_matches_went_on(&report.unwrap());
    });
}
