//! Open bugs of the control plane. Each test asserts the promise, and is expected to fail.

use crate::harness::Network;
use crate::lifecycle::{drain_nodes, is_api_complete};

#[test]
#[should_panic(expected = "an old disk makes the API refuse requests")]
fn known_issue_an_old_disk_that_names_crashed_servers_causes_no_refusal() {
    let mut network = Network::new(90).with_servers(7);
    drain_nodes(&mut network, &[3]);
    for index in 4..7 {
        network.stop_node(index);
        network.run_for_ms(80_000);
    }
    network.now_us += 25 * 3600 * 1_000_000;
    network.run_for_ms(20_000);
    assert!(is_api_complete(&mut network, 0), "the failures have not expired");
    network.start_node(3);
    network.run_for_ms(5000);
    assert!((0..3).all(|index| is_api_complete(&mut network, index)), "an old disk makes the API refuse requests");
}
