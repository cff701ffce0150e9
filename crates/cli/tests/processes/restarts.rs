//! How soon whole matches resume after their majority has restarted, while 5% of the players are gone.

use std::time::Duration;

use framelog_runner::{ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::RestartDisk;

use crate::support::PROGRAM;
use crate::whole_matches::WholeMatches;

const ROOM_COUNT: usize = 50;

fn start_matches(emulation: Option<Emulation>) -> (LocalCluster, WholeMatches) {
    let options = ClusterOptions { emulation, ..ClusterOptions::new(PROGRAM, 3) };
    let cluster = LocalCluster::start(options).unwrap();
    let matches = WholeMatches::start(&cluster, ROOM_COUNT);
    matches.set_online(|index| index % 20 != 0);
    matches.wait_for_frames(60);
    (cluster, matches)
}

/// Starts the servers of `indices` after `delay`, and asserts that all matches resume within `limit` and finish.
fn assert_resumption(
    (mut cluster, matches): (LocalCluster, WholeMatches),
    delay: Duration,
    indices: &[usize],
    limit: Duration,
) {
    std::thread::sleep(delay);
    let duration = matches.measure_resumption(|| {
        indices.iter().for_each(|index| cluster.start_server(*index, RestartDisk::default()).unwrap());
    });
    println!("the last player has resumed after {} ms", duration.as_millis());
    matches.finish(cluster.get_api_client(indices[0]));
    assert!(duration <= limit, "{duration:?}");
}

#[test]
#[ignore = "has a limit on real time"]
fn timed_matches_resume_within_1_s_when_one_of_two_killed_servers_returns_after_30_s() {
    let (mut cluster, matches) = start_matches(None);
    (0..2).for_each(|index| cluster.kill_server(index));
    assert_resumption((cluster, matches), Duration::from_secs(30), &[0], Duration::from_secs(1));
}

#[test]
#[ignore = "has a limit on real time"]
fn timed_matches_resume_within_1_s_when_two_of_three_killed_servers_return() {
    let (mut cluster, matches) = start_matches(None);
    (0..3).for_each(|index| cluster.kill_server(index));
    assert_resumption((cluster, matches), Duration::from_secs(2), &[0, 1], Duration::from_secs(1));
}

#[test]
#[ignore = "has a limit on real time"]
fn timed_matches_resume_within_2_s_after_a_power_loss_of_all_servers() {
    let (mut cluster, matches) =
        start_matches(Some(Emulation { tracks_unsynced_writes: true, ..Emulation::default() }));
    (0..3).for_each(|index| cluster.power_off_server(index));
    assert_resumption((cluster, matches), Duration::from_secs(2), &[0, 1, 2], Duration::from_secs(2));
}
