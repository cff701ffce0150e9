//! A node whose memory is set back, as when a virtual machine is restored from a snapshot.

use framelog_fuzzing::TestCluster;

#[test]
fn a_node_restored_from_a_memory_snapshot_stops_at_its_first_heartbeat() {
    for downtime_us in [0, 2_000_000] {
        let mut cluster = TestCluster::start();
        let index = cluster.find_leader().unwrap();
        // Nodes are deterministic, so a second cluster has an exact copy.
        let snapshot = TestCluster::start().nodes[index].take();
        cluster.run_for_us(500_000);
        cluster.nodes[index] = None;
        cluster.run_for_us(downtime_us);
        cluster.nodes[index] = snapshot;
        cluster.run_for_us(15_000);
        assert_eq!(cluster.get_node(index).get_failure(), Some(framelog_node::NodeFailure::MemoryRollback));
        cluster.run_for_us(1_000_000);
        cluster.assert_undisturbed(200_000);

        cluster.start_node(index).unwrap();
        cluster.run_for_us(1_000_000);
        assert_eq!(cluster.get_node(index).get_failure(), None);
    }
}
