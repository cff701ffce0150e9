//! An operator's commands beside partitions and lost messages.

use framelog_metadata::{MemberState, RequestError, Response};

use crate::harness::{Harness, MS, SECOND, get_id};

fn cut_links(harness: &mut Harness, index: usize, kept_indices: &[usize]) {
    for other in (0..harness.servers.len()).filter(|other| !kept_indices.contains(other)) {
        harness.cut_links.extend([(index, other), (other, index)]);
    }
}

#[track_caller]
fn assert_nothing_is_forgotten(harness: &mut Harness) {
    harness.cut_links.clear();
    harness.run_for(10 * SECOND);
    for index in harness.list_running() {
        assert!(harness.get_metadata(index).iter_members().all(|info| info.state == MemberState::Running));
    }
    assert_eq!(harness.get_status(0).epoch_number, 1);
}

#[test]
fn no_command_forgets_a_server_that_a_reachable_server_or_its_leader_hears() {
    for (is_recovery, has_relay) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut harness = Harness::start_cluster(7, 1);
        let (leader, voters) = (harness.find_leader(), harness.list_voters());
        let spares = Vec::from_iter((0..7).filter(|index| !voters.contains(index)));
        let named_ids = Vec::from_iter(voters.into_iter().filter(|index| *index != leader).take(3).map(get_id));
        cut_links(&mut harness, spares[0], &[if has_relay { spares[1] } else { leader }]);
        cut_links(&mut harness, spares[1], &[spares[0], leader]);
        let result = harness.run_call(spares[0], |metadata| match is_recovery {
            true => metadata.recover_group(&named_ids, false),
            false => metadata.forget_server(named_ids[0]),
        });
        assert!(matches!(result, Err(RequestError::ServerIsRunning(id)) if named_ids.contains(&id)), "{result:?}");
        assert_nothing_is_forgotten(&mut harness);
    }
}

#[test]
fn a_recovery_that_lacks_servers_forgets_none() {
    for (server_count, reached_indices, named_indices) in [(3, &[][..], [1, 2]), (5, &[1], [2, 3])] {
        let mut harness = Harness::start_cluster(server_count, 1);
        [0].iter().chain(reached_indices).for_each(|index| harness.servers[*index].side = 1);
        harness.run_for(5 * SECOND);
        assert!(harness.run_call(0, |metadata| metadata.recover_group(&named_indices.map(get_id), false)).is_err());
        harness.servers.iter_mut().for_each(|server| server.side = 0);
        assert_nothing_is_forgotten(&mut harness);
    }
}

#[test]
fn a_recovery_that_fails_later_says_that_the_disks_stay_forgotten() {
    let mut harness = Harness::start_cluster(5, 1);
    harness.kill_servers(2..5);
    let ticket = harness.start_call(0, |metadata| metadata.recover_group(&[2, 3, 4].map(get_id), false));
    harness.run_for(1900 * MS);
    harness.kill_servers([1]);
    let error = harness.wait_for_result(ticket).unwrap_err().to_string();
    assert!(error.contains("has no leader") && error.contains("servers 2,3,4 stay forgotten"), "{error}");
}

/// Starts a recovery without logs on server 3, which does not vote, and runs until about its first request for promises.
fn start_discarding_logs(step: u64) -> (Harness, crate::harness::Ticket, framelog_metadata::LineageId) {
    let mut harness = Harness::start_cluster(4, step);
    let lineage_id = harness.read_feed(0, None).cursor.lineage_id;
    let ticket = harness.start_call(3, |metadata| metadata.recover_group(&[], true));
    harness.run_for(2 * SECOND + step * 10 * MS);
    (harness, ticket, lineage_id)
}

#[test]
fn a_recovery_without_logs_is_done_only_with_its_own_sweep() {
    for step in 0..30 {
        let (mut harness, ticket, lineage_id) = start_discarding_logs(step);
        harness.cut_links.insert((3, 1));
        harness.run_for(4 * SECOND);
        harness.cut_links.clear();
        assert_eq!(harness.wait_for_result(ticket), Ok(Response::Done));
        assert_ne!(harness.read_feed(0, None).cursor.lineage_id, lineage_id, "step {step}");
    }
}

#[test]
fn a_server_with_the_promise_of_an_abandoned_recovery_becomes_a_voter() {
    for step in 0..30 {
        let (mut harness, ..) = start_discarding_logs(step);
        harness.servers[3].side = 1;
        harness.run_for(100 * MS);
        harness.kill_servers([3]);
        harness.servers[3].side = 0;
        harness.start_servers([3]);
        harness.run_for(15 * SECOND);
        harness.drain_server(0);
        assert_eq!(harness.list_voters(), [1, 2, 3], "step {step}");
    }
}
