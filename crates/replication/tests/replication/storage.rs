//! Snapshots and replay.

use framelog_replication::{Restorer, RoomState};

use crate::node::{Node, Slot};
use crate::simulation::Simulation;

/// Returns the length and chain hash of the log that `node` restores from its first `record_count` records.
fn restore(node: &Node, record_count: usize) -> (u32, Option<u64>) {
    let mut node = node.clone();
    node.restart(record_count);
    let log = node.get_replica().expect("the records hold a replica").get_log();
    (log.get_length(), log.get_hash(log.get_length()))
}

#[test]
fn a_snapshot_interleaved_with_appends_and_a_truncation_is_safe_at_every_record() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    (0..20).for_each(|_| simulation.propose_frame(600));
    simulation.play_frames(10);
    let (start_count, mut first_sequence) = (simulation.get_record_count(0), None);
    for step in 0.. {
        let node = simulation.world.get_node(0);
        let log = node.get_replica().expect("node 0 has a replica").get_log();
        assert_eq!(restore(node, node.host.records.len()), (log.get_length(), log.get_hash(log.get_length())));
        if first_sequence.is_some() {
            assert!(step > 10);
            break;
        }
        if step == 10 {
            simulation.reconnect(0);
        }
        simulation.play_frames(1);
        first_sequence = simulation.world.call(0, |replica, _, host| replica.write_snapshot(1, host)).flatten();
    }
    assert_eq!(first_sequence, Some(start_count as u64 + 1));
    simulation.play_frames(3);
    assert_eq!(simulation.world.get_node(0).replay_records(0).get_base_sequence(), first_sequence);

    // Deleting any number of the older records changes nothing.
    let mut node = simulation.world.get_node(0).clone();
    let expected = restore(&node, node.host.records.len());
    assert_eq!(expected.0, simulation.get_replica(1).get_log().get_length());
    for deleted_count in 0..=start_count {
        node.host.deleted_count = deleted_count;
        assert_eq!(restore(&node, node.host.records.len()), expected);
    }
}

#[test]
fn the_remains_of_a_deleted_room_restore_nothing() {
    let mut node = Simulation::start(3).world.get_node(1).clone();
    node.host.deleted_count = 5;
    node.restart(node.host.records.len());
    assert!(matches!(node.slot, Slot::Empty));
}

#[test]
fn the_promise_of_an_epoch_survives_a_power_loss() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.wait_until(|simulation| simulation.get_replica(0).is_leader());
    simulation.isolate(0);
    let epoch = simulation.get_replica(2).get_ballot().epoch;
    assert!(epoch > 0);
    for index in [1, 2] {
        simulation.cut_power(index);
        assert_eq!(simulation.get_replica(index).get_ballot().epoch, epoch, "node {index}");
    }
}

#[test]
fn a_snapshot_has_the_attachments_that_are_not_discarded() {
    let mut simulation = Simulation::start(3);
    simulation.world.call(1, |replica, _, host| [b"old", b"new"].map(|bytes| replica.add_attachment(bytes, host)));
    let deleted_count = simulation.get_record_count(1);
    simulation.world.call(1, |replica, _, host| {
        replica.retain_attachments(|attachment| attachment == b"new");
        replica.write_snapshot(usize::MAX, host)
    });
    let mut node = simulation.world.get_node(1).clone();
    node.host.deleted_count = deleted_count;
    node.restart(node.host.records.len());
    assert_eq!(Vec::from_iter(node.get_replica().unwrap().iter_attachments()), [b"new"]);
}

#[test]
fn the_notes_survive_a_restart_and_only_a_change_is_written() {
    let mut simulation = Simulation::start(3);
    let record_count = simulation.get_record_count(1);
    simulation.world.call(1, |replica, _, host| {
        [&[1, 2][..], &[0, 7], &[0, 7]].map(|notes| replica.set_encoded_notes(notes, host))
    });
    assert_eq!(simulation.get_record_count(1), record_count + 2);
    simulation.restart(1, record_count + 2);
    assert_eq!(simulation.get_replica(1).get_notes(), [0, 7]);
}

#[test]
fn a_legacy_log_keeps_its_entries_but_only_its_stored_stable_prefix_is_committed() {
    let restore_legacy_log = |simulation: &Simulation| {
        let mut restorer = Restorer::default();
        simulation
            .world
            .get_node(1)
            .host
            .records
            .iter()
            .for_each(|record| restorer.apply_legacy_record(record).unwrap());
        let Some(RoomState::Replica(replica)) = restorer.finish(0) else { panic!("the records hold no replica") };
        (replica.get_commit_length(), replica.get_log().get_length())
    };
    let mut simulation = Simulation::start(3);
    assert_eq!(restore_legacy_log(&simulation), (1, 11));
    simulation.world.call(1, |replica, _, host| replica.write_commit_length(host));
    simulation.play_frames(5);
    assert_eq!(restore_legacy_log(&simulation), (11, 16));
    simulation.cut_power(1);
    assert_eq!(simulation.get_replica(1).get_commit_length(), 15);
}
