//! The logs that a complete drain leaves on the disk, because their rooms had no other server to move to.

use framelog_runner::{ApiCallError, ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};

use crate::support::{PROGRAM, wait_until};
use crate::whole_matches::WholeMatches;

#[test]
fn the_last_log_of_a_match_becomes_its_partial_replay_although_its_server_had_drained() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let matches = WholeMatches::start(&cluster, 3);
    matches.wait_for_frames(10);
    cluster.terminate_server(0);
    wait_until("server 0 has drained", || cluster.poll_exit().is_some_and(|(_, status)| status.success()));
    matches.set_online(|_| false);
    (1..3).for_each(|index| cluster.kill_server(index));
    for (index, state) in [DiskState::Intact, DiskState::Empty, DiskState::Empty].into_iter().enumerate() {
        cluster.start_server(index, RestartDisk { state, snapshot_id: 0 }).unwrap();
    }
    let api_client = cluster.get_api_client(0);
    let frame_counts = matches.compare_with_replays(|room_id| api_client.download_partial_replay(room_id).ok());
    assert!(frame_counts.iter().all(|frame_count| *frame_count > 0), "{frame_counts:?}");
    for room_id in &matches.room_ids {
        let result = api_client.inspect_room(room_id);
        assert!(matches!(result, Err(ApiCallError::Refused { status: 410, .. })), "{result:?}");
    }
}
