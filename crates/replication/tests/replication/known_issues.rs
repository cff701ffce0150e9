//! Open bugs of the replicated log. Each test asserts the promise, and is expected to fail.

use framelog_protocol::BootId;

use crate::lone_logs::leave_one_log;

#[test]
#[should_panic(expected = "the only log does not recover without a client")]
fn known_issue_an_undated_lone_log_recovers_without_a_client() {
    let mut simulation = leave_one_log(BootId::UNKNOWN);
    simulation.run_for(10_000);
    assert!(simulation.world.find_settled_leader().is_some(), "the only log does not recover without a client");
}
