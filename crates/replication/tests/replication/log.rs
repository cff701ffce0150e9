//! The log's index, against a plain list of payloads.

use framelog_protocol::{INITIAL_CHAIN_HASH, Writer, extend_chain_hash};
use rand::Rng;

use crate::simulation::Simulation;

#[test]
fn spans_and_hashes_are_right_at_every_length_after_a_truncation() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    for frame in 0..300 {
        let byte_count = simulation.random.random_range(4..200);
        simulation.propose_frame(byte_count);
        simulation.run_for(2);
        if frame == 200 {
            simulation.reconnect(0);
        }
    }
    simulation.wait_until_settled();
    let payloads: Vec<&[u8]> = simulation.get_replica(2).get_log().get_payloads(0, u32::MAX).collect();
    let log = simulation.get_replica(0).get_log();
    assert!(payloads.len() > 250);
    let mut hash = INITIAL_CHAIN_HASH;
    for start in 0..=payloads.len() {
        assert_eq!(log.get_hash(start as u32), Some(hash));
        for (entry_count, max_bytes) in [(0, 100), (3, 0), (3, 1000), (40, 1000), (1000, usize::MAX)] {
            let (mut expected_end, mut expected_bytes) = (start as u32, Vec::new());
            for payload in payloads[start..].iter().take(entry_count) {
                let byte_count = expected_bytes.len();
                expected_bytes.write_prefixed(payload);
                if expected_bytes.len() > max_bytes {
                    expected_bytes.truncate(byte_count);
                    break;
                }
                expected_end += 1;
            }
            assert_eq!(
                log.get_span(start as u32, (start + entry_count) as u32, max_bytes),
                (expected_end, &expected_bytes[..])
            );
        }
        hash = extend_chain_hash(hash, payloads.get(start).copied().unwrap_or_default());
    }
    assert_eq!(log.get_hash(log.get_length() + 1), None);
    assert_eq!(log.get_span(u32::MAX, u32::MAX, 100), (log.get_length(), &[][..]));
}
