//! A node that may have deleted the room's tombstone counts in no quorum and accepts no log, until a live leader admits it.

use std::sync::Arc;

use framelog_replication::{LossCause, Role};

use crate::node::{CREATION_TIME, Slot};
use crate::simulation::Simulation;
use crate::world::World;

/// Returns a room that has committed a frame while node 2 is cut off. `is_dated`: the creator had heard that node.
pub fn start_without_third_voter(node_count: usize, is_dated: bool) -> Simulation {
    let mut simulation = Simulation::new(node_count, 0);
    simulation.world = World::create_room(node_count, [1; 3], std::array::from_fn(|index| index == 2 && !is_dated));
    simulation.is_player_connected = false;
    simulation.isolate(2);
    simulation.play_frames(1);
    simulation
}

/// Returns a settled room on nodes 0, 1 and 2, without a player. Every node has deleted an older room's tombstone.
fn start_with_old_watermarks(node_count: usize) -> Simulation {
    let mut simulation = Simulation::start(node_count);
    simulation.is_player_connected = false;
    (0..node_count)
        .for_each(|index| simulation.world.update_node(index, |node| node.raise_watermark(CREATION_TIME - 1)));
    simulation
}

impl Simulation {
    fn freeze(&mut self, index: usize) {
        self.is_paused[index] = true;
        self.isolate(index);
    }

    /// Runs until a node other than `old_leader` has committed further frames, and returns it.
    #[track_caller]
    fn fail_over(&mut self, old_leader: usize) -> usize {
        let find_leader = |simulation: &Self| {
            simulation.world.get_leaders().find(|&index| index != old_leader && !simulation.is_paused[index])
        };
        self.wait_until(|simulation| find_leader(simulation).is_some());
        let length = self.world.checker.get_commit_length();
        self.play_frames(10);
        assert!(self.world.checker.get_commit_length() >= length + 10);
        find_leader(self).expect("the new leader still leads")
    }

    /// Asserts that no entry is committed while the leaders propose for 3 s, and that none of them remains.
    #[track_caller]
    fn assert_not_revived(&mut self) {
        let length = self.world.checker.get_commit_length();
        self.play_frames(200);
        assert_eq!(self.world.checker.get_commit_length(), length);
        assert_eq!(self.world.get_leaders().count(), 0, "{}", self.world.describe());
    }
}

#[test]
fn a_woken_leader_gives_neither_entry_0_nor_a_checkpoint_to_a_node_that_has_deleted_the_room() {
    for has_checkpoint in [false, true] {
        let mut simulation = start_without_third_voter(3, true);
        simulation.world.call(0, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
        simulation.wait_until(|simulation| simulation.get_role(1) == Some(Role::Leader));
        simulation.play_frames(200);
        if has_checkpoint {
            simulation.world.flush(1);
            assert!(simulation.get_replica(1).get_log().get_tail_start() > 0);
        }
        // Node 2 reports that it is empty, and the link fails before the log arrives.
        simulation.set_link_down(1, 2, false);
        simulation.wait_until(|simulation| simulation.world.packets.iter().any(|packet| packet.get_link() == (2, 1)));
        simulation.is_link_down[1][2] = true;
        simulation.run_for(10);
        simulation.freeze(1);
        simulation.set_link_down(0, 2, false);
        simulation.fail_over(1);
        [0, 2].into_iter().for_each(|index| simulation.world.expire_room(index));
        simulation.is_paused[1] = false;
        simulation.set_link_down(1, 2, false);
        simulation.assert_not_revived();
        assert_eq!(simulation.get_role(2), None, "has_checkpoint = {has_checkpoint}");
    }
}

/// Node 3 has replaced the paused leader, and node 1 misses the rest of the match. The leader wakes and chooses node 3 too.
#[test]
fn a_woken_leader_gives_no_log_to_a_learner_that_has_deleted_the_room() {
    let mut simulation = start_with_old_watermarks(4);
    simulation.freeze(0);
    assert_eq!(simulation.fail_over(0), 1);
    assert!(simulation.world.replace_member(1, 0, 3));
    simulation.wait_until(|simulation| !simulation.get_replica(1).is_changing_membership());
    simulation.freeze(1);
    simulation.fail_over(1);
    [2, 3].into_iter().for_each(|index| simulation.world.expire_room(index));
    simulation.is_paused[0] = false;
    simulation.set_link_down(0, 3, false);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.run_for(500);
    simulation.is_paused[1] = false;
    simulation.set_link_down(1, 3, false);
    simulation.assert_not_revived();
    assert_eq!(simulation.get_role(3), None);
}

/// Node 0 has left the room and deleted its tombstone. It returns as a learner, and has received only entry 0.
#[test]
fn a_partial_copy_on_a_former_member_does_not_elect_a_stale_log() {
    let mut simulation = start_with_old_watermarks(5);
    simulation.isolate(1);
    for (leader, old_index, new_index) in [(0, 1, 3), (0, 0, 4)] {
        assert!(simulation.world.replace_member(leader, old_index, new_index));
        simulation.play_frames(10);
    }
    let leader = simulation.wait_until_settled();
    simulation.world.expire_room(0);
    assert!(simulation.world.replace_member(leader, 2, 0));
    simulation.wait_until(|simulation| simulation.get_role(0).is_some());
    (2..5).for_each(|index| simulation.set_link_down(0, index, true));
    simulation.set_link_down(0, 1, false);
    simulation.assert_paused(&[0, 1]);
}

#[test]
fn a_woken_follower_leaves_a_leader_that_has_deleted_the_room() {
    let mut simulation = start_with_old_watermarks(3);
    simulation.freeze(2);
    simulation.play_frames(10);
    simulation.isolate(1);
    (0..2).for_each(|index| simulation.world.expire_room(index));
    simulation.run_for(10);
    simulation.is_paused[2] = false;
    (0..3).for_each(|index| simulation.reconnect(index));
    simulation.wait_until(|simulation| simulation.get_replica(2).get_loss().is_some());
}

#[test]
fn a_backup_and_a_stale_log_do_not_revive_a_deleted_room() {
    for keeps_marker in [false, true] {
        let mut simulation = start_with_old_watermarks(3);
        let backup_record_count = simulation.get_record_count(1);
        simulation.isolate(2);
        simulation.play_frames(10);
        simulation.isolate(1);
        simulation.world.expire_room(0);
        simulation.restart_with(1, |node| match keeps_marker {
            true => node.restart_process(backup_record_count),
            false => node.restart(backup_record_count),
        });
        simulation.cut_power(2);
        (0..3).for_each(|index| simulation.reconnect(index));
        simulation.assert_not_revived();
        assert_eq!(simulation.world.find_loss().map(|loss| loss.cause), Some(LossCause::PossiblyDeleted));
    }
}

/// Node 2 has the committed entries, and cannot win an election after its restart.
#[test]
fn a_voter_that_has_deleted_its_log_does_not_elect_a_short_one() {
    let mut simulation = start_with_old_watermarks(3);
    simulation.isolate(1);
    simulation.play_frames(10);
    simulation.isolate(2);
    simulation.world.expire_room(0);
    simulation.cut_power(2);
    (0..3).for_each(|index| simulation.reconnect(index));
    simulation.assert_not_revived();
}

#[test]
fn an_undated_voter_keeps_its_tombstone_and_elects_no_stale_log() {
    for is_restarted in [false, true] {
        let mut simulation = start_without_third_voter(3, false);
        simulation.reconnect(2);
        simulation.wait_until_settled();
        simulation.isolate(1);
        simulation.play_frames(10);
        simulation.isolate(0);
        simulation.world.update_node(2, |node| node.retire(false));
        if is_restarted {
            simulation.restart(2, simulation.get_record_count(2));
        }
        [0, 2].into_iter().for_each(|index| simulation.world.expire_room(index));
        simulation.world.expire_other_room(2);
        simulation.set_link_down(1, 2, false);
        simulation.assert_not_revived();
        assert!(matches!(simulation.world.get_node(2).slot, Slot::Tombstone(_)), "is_restarted = {is_restarted}");
    }
}

#[test]
fn an_undated_voter_without_the_room_elects_a_follower() {
    let mut simulation = start_without_third_voter(3, false);
    simulation.world.expire_other_room(2);
    simulation.isolate(0);
    simulation.set_link_down(1, 2, false);
    simulation.fail_over(0);
}

/// Node 2 never receives the room, and deletes a later tombstone. All three nodes then lose power.
fn cut_power_with_two_logs(is_dated: bool) -> Simulation {
    let mut simulation = start_without_third_voter(3, is_dated);
    simulation.world.expire_other_room(2);
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.reconnect(2);
    simulation
}

#[test]
fn two_logs_recover_after_a_power_loss_if_the_third_node_is_undated() {
    cut_power_with_two_logs(false).wait_until_settled();
}

/// The answers equal those in [`a_backup_and_a_stale_log_do_not_revive_a_deleted_room`].
#[test]
fn two_logs_pause_after_a_power_loss_if_the_third_node_may_have_deleted_the_room() {
    cut_power_with_two_logs(true).assert_not_revived();
}

/// Node 2 never receives the room. It reboots while one of the other two is down, and then deletes a later tombstone.
#[test]
fn two_logs_recover_beside_a_node_that_one_of_them_has_polled_before_its_deletions() {
    for (running_index, stopped_index) in [(0, 1), (1, 0)] {
        for are_all_rebooted in [false, true] {
            let mut simulation = start_without_third_voter(3, true);
            simulation.isolate(stopped_index);
            simulation.cut_power(2);
            simulation.wait_until(|simulation| simulation.world.get_leaders().count() == 0);
            simulation.set_link_down(running_index, 2, false);
            simulation.run_for(1000);
            simulation.world.expire_room(2);
            simulation.world.expire_other_room(2);
            let is_rebooted = |index: &usize| are_all_rebooted || *index == stopped_index;
            (0..3).filter(is_rebooted).for_each(|index| simulation.cut_power(index));
            (0..3).for_each(|index| simulation.reconnect(index));
            simulation.wait_until_settled();
            simulation.world.expire_room(2);
            assert!(matches!(simulation.world.get_node(2).slot, Slot::Empty), "a voter's tombstone is not deletable");
        }
    }
}

/// Node 2 has told the paused node 1 that it has nothing of the room, and has then finished the match with node 0.
#[test]
fn a_node_that_has_deleted_the_room_ignores_a_late_request_to_record_its_absence() {
    let mut simulation = start_without_third_voter(3, true);
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.set_link_down(1, 2, false);
    simulation.wait_until(|simulation| simulation.get_replica(1).has_answer(simulation.world.get_member(2).id));
    simulation.freeze(1);
    let backup_record_count = simulation.get_record_count(0);
    simulation.set_link_down(0, 2, false);
    simulation.fail_over(1);
    simulation.isolate(0);
    simulation.world.expire_room(2);
    simulation.is_paused[1] = false;
    simulation.set_link_down(1, 2, false);
    simulation.run_for(1000);
    simulation.restart(0, backup_record_count);
    simulation.reconnect(0);
    simulation.assert_not_revived();
}

#[test]
fn a_move_to_a_node_that_keeps_deleting_tombstones_needs_no_election_and_no_frame() {
    let mut simulation = start_with_old_watermarks(4);
    let ballot = simulation.get_replica(0).get_ballot();
    // The node makes a tombstone in each millisecond, and deletes it 1,000 ticks of its clock later.
    (0..4).for_each(|index| simulation.world.update_node(index, |node| node.host.logical_time += 1000));
    assert!(simulation.world.replace_member(0, 2, 3));
    for _ in 0..30 {
        let logical_time = simulation.world.advance_logical_clocks() - 1000;
        simulation.world.update_node(3, |node| node.raise_watermark(logical_time));
        simulation.run_for(1);
    }
    assert!(simulation.get_replica(3).is_voter(simulation.world.get_member(3).id));
    assert_eq!((simulation.wait_until_settled(), simulation.get_replica(0).get_ballot()), (0, ballot));
}

#[test]
fn two_logs_recover_beside_a_backup_from_before_its_node_joined_the_room() {
    let mut simulation = start_with_old_watermarks(4);
    simulation.world.expire_other_room(3);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(10);
    simulation.wait_until_settled();
    simulation.isolate(2);
    // The backup has the node's boot and watermark, and no record of the room.
    simulation.restart_with(3, |node| {
        node.host.synced_count = 0;
        node.restart(0);
    });
    (0..2).for_each(|index| simulation.cut_power(index));
    simulation.wait_until_settled();
}

/// Returns an unsettled room whose entry 0 has no time for node 2, as earlier releases wrote it. Nodes 0 and 1 have that entry.
pub fn start_room_of_earlier_release() -> Simulation {
    let replace_undated_time = |bytes: &mut Arc<[u8]>| {
        let encoded_time = [[0xff; 9].as_slice(), &[1]].concat();
        if let Some(index) = bytes.windows(10).rposition(|window| window == encoded_time) {
            *bytes = [&bytes[..index], &[0], &bytes[index + 10..]].concat().into();
        }
    };
    let mut simulation = start_without_third_voter(3, false);
    for index in 0..2 {
        simulation.world.update_node(index, |node| node.host.records.iter_mut().for_each(replace_undated_time));
        simulation.kill(index);
    }
    simulation
}

#[test]
fn two_logs_of_an_earlier_release_recover_only_once_an_undated_node_with_a_watermark_has_an_empty_disk() {
    let mut simulation = start_room_of_earlier_release();
    simulation.world.expire_other_room(2);
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.reconnect(2);
    simulation.assert_not_revived();
    simulation.restart_with(2, |node| {
        // The disk has no record of the room, and `restart` empties only one that loses a record.
        node.host.synced_count = 1;
        node.restart(0);
    });
    simulation.wait_until_settled();
}

#[test]
fn two_logs_of_an_earlier_release_recover_beside_an_undated_node_without_a_watermark() {
    let mut simulation = start_room_of_earlier_release();
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.reconnect(2);
    simulation.wait_until_settled();
}

/// Node 1 misses the rest of a match of an earlier release, and node 2 deletes its tombstone. Also returns a backup of node 0.
fn delete_room_of_earlier_release() -> (Simulation, usize) {
    let mut simulation = start_room_of_earlier_release();
    simulation.reconnect(2);
    simulation.wait_until_settled();
    let backup_record_count = simulation.get_record_count(0);
    simulation.isolate(1);
    simulation.fail_over(1);
    simulation.isolate(0);
    simulation.world.expire_room(2);
    assert!(matches!(simulation.world.get_node(2).slot, Slot::Empty));
    (simulation, backup_record_count)
}

#[test]
fn an_undated_node_elects_no_stale_log_of_an_earlier_release_even_with_a_player() {
    let (mut simulation, _) = delete_room_of_earlier_release();
    simulation.set_link_down(1, 2, false);
    simulation.assert_not_revived();
    simulation.world.call(1, |replica, _, _| replica.note_client_contact());
    simulation.restart(0, 0);
    simulation.reconnect(0);
    simulation.assert_not_revived();
}

/// The answers equal those of two intact logs beside a node that has never received the room.
#[test]
fn a_backup_and_a_stale_log_do_not_revive_an_undated_room_of_an_earlier_release() {
    let (mut simulation, backup_record_count) = delete_room_of_earlier_release();
    simulation.restart(0, backup_record_count);
    simulation.cut_power(1);
    (0..3).for_each(|index| simulation.reconnect(index));
    simulation.assert_not_revived();
}

/// Node 2 has finished the match with node 0, and has drained. The answers equal those of two intact logs after its drain.
#[test]
#[should_panic(expected = "a leader lacked entries")]
fn known_issue_a_backup_and_a_stale_log_do_not_revive_a_room_whose_third_node_has_drained() {
    let mut simulation = start_with_old_watermarks(3);
    let backup_record_count = simulation.get_record_count(0);
    simulation.isolate(1);
    simulation.play_frames(10);
    simulation.freeze(2);
    simulation.restart(0, backup_record_count);
    simulation.cut_power(1);
    for index in 0..2 {
        simulation.world.update_node(index, |node| node.host.have_forgotten_nodes_left = true);
        simulation.world.forget_node(index, 2);
    }
    simulation.set_link_down(0, 1, false);
    simulation.assert_not_revived();
}
