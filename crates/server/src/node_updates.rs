//! What the supervisor exchanges with its nodes periodically: the wall clock, the server's report, drain requests from
//! other servers, and the cluster's capacity.

use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::ServerId;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::sleep;

use crate::api::{CapacityResponse, ServerReport};
use crate::event_loop::Clock;
use crate::lifecycle::Lifecycle;
use crate::metrics::DiskMetrics;
use crate::problems::list_server_problems;
use crate::thread_handle::{Command, ThreadHandle};

/// Lets the answer leave first, because a cancelled drain restarts the nodes and the API.
const DRAIN_REQUEST_DELAY: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const CAPACITY_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the wall clock at a `clock` time of 0. It changes when the wall clock is stepped.
#[expect(clippy::disallowed_methods, reason = "no deadline and no retention depends on it")]
pub(crate) fn read_clock_origin_unix_ms(clock: &Clock) -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 - (clock.get_time_us() / 1000) as i64
}

pub(crate) async fn forward_drain_requests(threads: &[ThreadHandle], lifecycle: &Lifecycle) -> Infallible {
    let (sender, mut requests) = unbounded_channel();
    for thread in threads {
        thread.send_command(Command::ForwardDrainRequests(sender.clone())).await;
    }
    loop {
        let is_draining = requests.recv().await.expect("this function has a sender");
        sleep(DRAIN_REQUEST_DELAY).await;
        lifecycle.request_drain(is_draining);
    }
}

pub(crate) async fn publish_reports(
    server_id: ServerId,
    threads: &[ThreadHandle],
    lifecycle: &Lifecycle,
    disk: &DiskMetrics,
    clock: &Clock,
) -> Infallible {
    loop {
        let (mut snapshots, mut drain_waits_for) = (Vec::new(), None);
        for thread in threads {
            snapshots.extend(thread.take_snapshot().await);
            let remainder = thread.call_node(|node| node.get_drain_interruption()).await.flatten();
            drain_waits_for = drain_waits_for.or(remainder.map(|remainder| remainder.describe_remainder()));
        }
        let report = ServerReport {
            is_ready: snapshots.len() == threads.len() && snapshots.iter().all(|thread| thread.readiness.is_ok()),
            drain_waits_for,
            problems: list_server_problems(server_id.0, &snapshots, disk),
            ..lifecycle.create_report()
        };
        let text = serde_json::to_string(&report).expect("a report is serializable");
        for thread in threads {
            let (text, origin_unix_ms) = (text.clone(), read_clock_origin_unix_ms(clock));
            let update = thread.call_node(move |node| {
                node.set_clock_origin(origin_unix_ms);
                node.get_cluster().set_server_report(text);
            });
            update.await;
        }
        sleep(REPORT_INTERVAL).await;
    }
}

/// Only the running server with the lowest id measures the capacity, because that asks every node.
pub(crate) async fn measure_capacity(server_id: ServerId, thread: &ThreadHandle, disk: &DiskMetrics) -> Infallible {
    loop {
        let first_id = thread.call_node(|node| {
            node.get_cluster().iter_staying_members().map(|member| member.id.node_id.server_id).min()
        });
        let mut capacity = None;
        if first_id.await.flatten() == Some(server_id)
            && let ApiResponse::Servers(servers) = thread.call_api(ApiRequest::ListServers).await
        {
            capacity = Some(CapacityResponse::from(&servers));
        }
        disk.capacity.send_replace(capacity);
        sleep(CAPACITY_INTERVAL).await;
    }
}
