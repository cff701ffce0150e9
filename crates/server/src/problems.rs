//! The problems that `framelog doctor` prints, each with its cause and what fixes it.

use std::collections::BTreeSet;

use framelog_cluster::ClientAddressState;
use framelog_fs::DiskSpace;
use framelog_node::ReadinessError;

use crate::api::{Problem, ServerResponse, ServerState};
use crate::metrics::{DiskMetrics, ThreadSnapshot};

/// A healthy server has the records of its last few seconds to export, or after a start all of them for a short time.
const MAX_UNEXPORTED_COUNT: usize = 1000;

fn create_problem(cause: impl Into<String>, fix: impl Into<String>) -> Problem {
    Problem { cause: cause.into(), fix: fix.into() }
}

/// Returns what the server `server_id` can tell from its running `threads` and its disk.
pub(crate) fn list_server_problems(server_id: u32, threads: &[ThreadSnapshot], disk: &DiskMetrics) -> Vec<Problem> {
    let sum_threads = |get_count: fn(&ThreadSnapshot) -> usize| threads.iter().map(get_count).sum::<usize>();
    let has_address_state = |state| threads.iter().any(|thread| thread.node.client_address_state == state);
    let [available_bytes, total_bytes] = [&disk.available_bytes, &disk.size_bytes].map(|gauge| gauge.get() as u64);
    let (paused_count, under_replicated_count, unexported_count) = (
        sum_threads(|thread| thread.node.paused_room_count),
        sum_threads(|thread| thread.node.under_replicated_room_count),
        sum_threads(|thread| thread.node.cluster.unexported_replay_count),
    );
    let mut problems = Vec::new();
    let mut check =
        |is_present: bool, cause: &str, fix: &str| problems.extend(is_present.then(|| create_problem(cause, fix)));
    match threads.iter().find_map(|thread| thread.readiness.err()) {
        None | Some(ReadinessError::Draining) => {}
        Some(error @ ReadinessError::TooFewServers) => check(
            true,
            &format!("It is not ready: {error}."),
            "Start three servers with `framelog serve --seeds HOST:7800`, the same cluster secret, and UDP between them.",
        ),
        Some(error) => check(true, &format!("It is not ready: {error}."), "Pause any deploy until this has passed."),
    }
    if let Some(blocker) = threads.iter().find_map(|thread| thread.drain_blocker) {
        let fix = format!("Add servers, or run `framelog server undrain {server_id}`.");
        check(true, &format!("Its drain makes no progress, and waits for {}.", blocker.describe_remainder()), &fix);
    }
    check(
        threads.iter().filter_map(|thread| thread.registry.as_ref()).any(|status| status.leader_id.is_none()),
        "It reaches no leader of the registry, so it cannot create rooms.",
        "Start the servers that are down. If they are gone for good, run `framelog recover --lost-servers IDS`.",
    );
    check(
        paused_count > 0,
        &format!("{paused_count} of its rooms cannot confirm frames."),
        "Start the servers that are down, with their disks.",
    );
    check(
        under_replicated_count > 0,
        &format!("{under_replicated_count} of its rooms have fewer than three copies."),
        "If that lasts, start the servers that are down or add one, and pause any deploy.",
    );
    check(
        has_address_state(ClientAddressState::Unreachable),
        "Players do not reach it at the address that it advertises.",
        "Open its UDP ports, or restart it with the right `--advertise HOST:PORT`.",
    );
    check(
        has_address_state(ClientAddressState::Duplicate),
        "Another server advertises the same address to players.",
        "Restart it with its own `--advertise HOST:PORT`.",
    );
    check(
        threads.iter().any(|thread| thread.is_overloaded),
        "Its event loop is too busy to take rooms.",
        "Add servers, and restart it with a lower `--max-rooms-per-thread`.",
    );
    check(
        threads.iter().any(|thread| thread.node.is_unhealthy),
        "It stalls, or its disk or its links are slow.",
        &format!("Check its CPU steal, disk and packet loss, or run `framelog server drain {server_id}`."),
    );
    check(
        total_bytes > 0 && DiskSpace { available_bytes, total_bytes }.needs_warning(),
        &format!("Its disk has only {} MiB free.", available_bytes >> 20),
        "Enlarge the disk, or run `framelog results expire --older-than DURATION`.",
    );
    check(
        disk.quarantined_bytes.get() > 0,
        "Its WAL was damaged, and some of its rooms are not repaired.",
        &format!("Run `framelog server drain {server_id}`, and replace the disk."),
    );
    check(
        disk.has_marker.get() == 0,
        "It has no disk marker, so each restart counts like a reboot.",
        "Restart it with `--marker-directory DIRECTORY`, on a tmpfs that outlasts the process.",
    );
    check(
        disk.export_failures.get() > 0 || unexported_count > MAX_UNEXPORTED_COUNT,
        &format!("The object store lacks {unexported_count} of its replays, which stay on its disk meanwhile."),
        "Its log has the store's error. Restore the store, or restart it with the right `--archive-url` and AWS_* variables.",
    );
    problems
}

pub(crate) fn list_cluster_problems(servers: &[ServerResponse], admissible_room_count: u64) -> Vec<Problem> {
    let mut problems = Vec::new();
    for ServerResponse { server_id, state, report, .. } in servers {
        match state {
            ServerState::Down | ServerState::Lost => problems.push(create_problem(
                format!("Server {server_id} has stopped answering without a drain."),
                format!("Start it again. If its disk is gone for good, run `framelog server forget {server_id}`."),
            )),
            ServerState::Running if report.version.is_none() => problems.push(create_problem(
                format!("Server {server_id} is listed as running, but has not described itself."),
                "If that lasts, check its load and its UDP link to this server.",
            )),
            _ => {}
        }
    }
    let running = Vec::from_iter(servers.iter().filter(|server| server.state == ServerState::Running));
    let versions = BTreeSet::from_iter(running.iter().filter_map(|server| server.report.version.as_deref()));
    let zone_count = BTreeSet::from_iter(running.iter().map(|server| &server.zone)).len();
    if versions.len() > 1 {
        let cause = format!("The servers run the versions {}.", Vec::from_iter(versions).join(", "));
        problems.push(create_problem(cause, "Finish the upgrade. `framelog server list` shows each server's version."));
    }
    if running.len() < 3 {
        let cause = format!("Only {} servers run, and a room needs three.", running.len());
        problems.push(create_problem(cause, "Start another with `framelog serve` and the same `--seeds`."));
    } else if admissible_room_count == 0 {
        problems.push(create_problem(
            "The cluster admits no further room.",
            "Start a server in each zone with `framelog serve`.",
        ));
    }
    if zone_count == 2 {
        let cause = "The servers run in only two zones, so the loss of one can pause rooms.";
        problems.push(create_problem(cause, "Start servers with `--zone` set to a third zone."));
    }
    problems
}
