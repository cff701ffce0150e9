//! The channel through which other threads reach an event loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, OPERATOR_COMMAND_TIMEOUT_US, UnavailableReason};
use framelog_fs::DiskSpace;
use framelog_metadata::Seeds;
use framelog_net::Notifier;
use framelog_node::{DrainError, Node};
use tokio::sync::{mpsc, oneshot};

use crate::metrics::ThreadSnapshot;

const COMMAND_QUEUE_CAPACITY: usize = 1024;
/// A node answers within 4 s, so this expires only if its event loop is stuck.
const API_TIMEOUT: Duration = Duration::from_secs(5);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Command {
    CallApi(ApiRequest, oneshot::Sender<ApiResponse>),
    TakeSnapshot(oneshot::Sender<ThreadSnapshot>),
    SetSeeds(Seeds),
    /// The channel gets each request of the API to drain this server (`true`), or to cancel that.
    ForwardDrainRequests(mpsc::UnboundedSender<bool>),
    SetDiskSpace(DiskSpace),
    /// Runs between two turns, so it must be short.
    CallNode(Box<dyn FnOnce(&mut Node) + Send>),
    /// No quarantined WAL is left that could name a history file.
    ReleaseUnknownHistoryFiles,
    /// Hand everything over, report `failure` and end the event loop. After `timeout` without progress, snapshots say why.
    Drain {
        timeout: Duration,
        failure: oneshot::Sender<Option<DrainError>>,
    },
    /// End the event loop at once.
    Stop,
}

#[derive(Clone)]
pub(crate) struct ThreadHandle {
    commands: mpsc::Sender<Command>,
    pub notifier: Arc<Notifier>,
    is_restoring: Arc<AtomicBool>,
}

impl ThreadHandle {
    pub fn create_channel() -> std::io::Result<(Self, mpsc::Receiver<Command>)> {
        let (commands, receiver) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        Ok((Self { commands, notifier: Arc::new(Notifier::new()?), is_restoring: Arc::default() }, receiver))
    }

    /// Returns whether the thread is reading the WAL and the archive, which takes longer the more they hold.
    pub fn is_restoring(&self) -> bool {
        self.is_restoring.load(Ordering::Relaxed)
    }

    pub fn set_restoring(&self, is_restoring: bool) {
        self.is_restoring.store(is_restoring, Ordering::Relaxed);
    }

    /// Returns whether the event loop has returned. Unless its drain is over, that ends the server at once.
    pub fn has_ended(&self) -> bool {
        self.commands.is_closed()
    }

    /// Waits for space in the queue. The command is dropped if the event loop has ended.
    pub async fn send_command(&self, command: Command) {
        if self.commands.send(command).await.is_ok() {
            self.notifier.notify();
        }
    }

    pub async fn call_api(&self, request: ApiRequest) -> ApiResponse {
        let build_error = |reason| ApiResponse::Error(ApiError::Unavailable { reason, retry_after_s: 1 });
        let timeout =
            API_TIMEOUT + Duration::from_micros(u64::from(request.is_operator_command()) * OPERATOR_COMMAND_TIMEOUT_US);
        let (sender, receiver) = oneshot::channel();
        if let Err(mpsc::error::TrySendError::Full(_)) = self.commands.try_send(Command::CallApi(request, sender)) {
            return build_error(UnavailableReason::TooManyRequests);
        }
        self.notifier.notify();
        let response = tokio::time::timeout(timeout, receiver).await.ok().and_then(Result::ok);
        response.unwrap_or_else(|| build_error(UnavailableReason::Timeout))
    }

    /// Returns `None` if the event loop has ended. It waits for one that has not started, or is stuck.
    pub async fn call_node<T: Send + 'static>(&self, call: impl FnOnce(&mut Node) -> T + Send + 'static) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::CallNode(Box::new(|node| _ = sender.send(call(node))))).await;
        receiver.await.ok()
    }

    /// Returns `None` if the event loop has ended or is stuck.
    pub async fn take_snapshot(&self) -> Option<ThreadSnapshot> {
        let (sender, receiver) = oneshot::channel();
        let exchange = async {
            self.send_command(Command::TakeSnapshot(sender)).await;
            receiver.await.ok()
        };
        tokio::time::timeout(SNAPSHOT_TIMEOUT, exchange).await.ok().flatten()
    }
}
