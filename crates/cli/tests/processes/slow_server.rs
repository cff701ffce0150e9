//! Servers that stop for 40 ms in every 290: enough for a suspicion, but too little for ill health.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use framelog_runner::{ClusterOptions, LocalCluster};
use rustix::process::{Pid, Signal, kill_process};

use crate::leader_preferences::build_request;
use crate::live_match::LiveMatch;
use crate::support::PROGRAM;

const STOP_DURATION: Duration = Duration::from_millis(40);
const RUN_DURATION: Duration = Duration::from_millis(250);

/// Stops and continues `server_indices` until `action` returns or panics.
fn slow_servers_during(cluster: &LocalCluster, server_indices: &[usize], action: impl FnOnce()) {
    let pids = Vec::from_iter(
        server_indices.iter().map(|index| Pid::from_raw(cluster.get_pid(*index).unwrap() as i32).unwrap()),
    );
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                for (signal, duration) in [(Signal::STOP, STOP_DURATION), (Signal::CONT, RUN_DURATION)] {
                    pids.iter().for_each(|pid| kill_process(*pid, signal).unwrap());
                    std::thread::sleep(duration);
                }
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(action));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

/// A server counts as slow only beside peers with at most half of its lateness, so those need idle CPUs.
///
/// A stop that the host prolongs causes a failover, after which the room rightly returns until its server is found to be
/// slow. So each failover permits one handover. The simulator's `each_room_leaves_a_slow_server_once_*` has the exact counts.
#[test]
#[ignore = "takes 30 s"]
fn timed_a_room_leaves_a_slow_server_once_and_stays_if_all_are_slow() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room = cluster.get_api_client(0).create_room(&build_request(None, Some(2)), None).unwrap();
    let mut live_match = LiveMatch::join(&room.tokens);
    let has_reported_slowness =
        |index| std::fs::read_to_string(cluster.get_log_path(index)).unwrap().contains("slower than its peers");
    let count_leader_changes = |field: &str, value: serde_json::Value| {
        let path = format!("/v1/rooms/{}/timeline", room.room_id);
        let timeline: serde_json::Value = cluster.get_api_client(0).fetch_json(&path).unwrap();
        let is_counted = |event: &&serde_json::Value| event["type"] == "leader_changed" && event[field] == value;
        timeline["events"].as_array().unwrap().iter().filter(is_counted).count()
    };
    // Handovers are read first, because each return follows its failover.
    let assert_extra_handovers = |max_count: usize| {
        let [handover_count, failover_count] =
            ["handover", "failover"].map(|reason| count_leader_changes("reason", reason.into()));
        assert!(handover_count <= failover_count + max_count, "{handover_count} handovers, {failover_count} failovers");
    };
    let count_moves =
        || (count_leader_changes("reason", "handover".into()), count_leader_changes("server_id", 2.into()));
    slow_servers_during(&cluster, &[0, 1, 2], || live_match.play_for(Duration::from_secs(8)));
    assert_eq!([0, 1, 2].map(has_reported_slowness), [false; 3]);
    assert_extra_handovers(0);

    slow_servers_during(&cluster, &[2], || {
        let start = Instant::now();
        live_match.play_until("the room has left the server that is found to be slow", || {
            has_reported_slowness(2) && cluster.find_leader(&room.room_id).is_some_and(|index| index != 2)
        });
        println!("the room moved after {:?}", start.elapsed());
        // The timeline has the move once the new leader has committed a frame.
        live_match.play_frames(30);
        let earlier_move_counts = count_moves();
        live_match.play_for(Duration::from_secs(6));
        assert_ne!(cluster.find_leader(&room.room_id), Some(2));
        assert_eq!(count_moves(), earlier_move_counts);
    });
    assert_extra_handovers(1);
    assert_eq!([0, 1].map(has_reported_slowness), [false; 2]);
    live_match.play_until("the leadership has returned", || cluster.find_leader(&room.room_id) == Some(2));
}
