//! When a server drains, exits or starts over. A signal drains it and ends it. A request through the API only drains it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use framelog_protocol::{ServerId, Zone};
use tokio::sync::watch;

use crate::ServerConfig;
use crate::api::{ServerReport, ServerResponse, ServerState};
use crate::drain::drain_threads;
use crate::metrics::DiskMetrics;
use crate::thread_handle::ThreadHandle;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Stop,
    /// A node cannot take back its drain, so new ones start from the disk.
    Restart,
}

pub(crate) struct Lifecycle {
    server_id: ServerId,
    zone: Zone,
    is_drain_requested: watch::Sender<bool>,
    is_stopping: AtomicBool,
    is_drained: AtomicBool,
}

impl Lifecycle {
    pub fn new(server_id: ServerId, zone: Zone) -> Self {
        let (is_drain_requested, is_stopping, is_drained) = (watch::Sender::new(false), false.into(), false.into());
        Self { server_id, zone, is_drain_requested, is_stopping, is_drained }
    }

    /// It has no effect once a signal has arrived.
    pub fn request_drain(&self, is_draining: bool) {
        if !self.is_stopping.load(Relaxed) {
            self.is_drain_requested.send_replace(is_draining);
        }
    }

    pub fn is_drained(&self) -> bool {
        self.is_drained.load(Relaxed)
    }

    pub fn create_report(&self) -> ServerReport {
        let version = Some(env!("CARGO_PKG_VERSION").to_owned());
        ServerReport { version, is_stopping: self.is_stopping.load(Relaxed), ..ServerReport::default() }
    }

    /// Returns the local server if it has `server_id` and has drained, after which no node can answer for it.
    pub fn describe_drained_server(&self, server_id: ServerId) -> Option<ServerResponse> {
        (server_id == self.server_id && self.is_drained()).then(|| ServerResponse {
            server_id: server_id.0,
            zone: self.zone.to_string(),
            state: ServerState::Drained,
            led_rooms: 0,
            followed_rooms: 0,
            report: self.create_report(),
        })
    }

    async fn wait_for_request(&self, is_draining: bool) {
        _ = self.is_drain_requested.subscribe().wait_for(|is_requested| *is_requested == is_draining).await;
    }

    /// The first return of `wait_for_stop_request` makes the server drain and exit, and the second ends that drain.
    pub async fn wait_for_exit(
        &self,
        config: &ServerConfig,
        threads: &[ThreadHandle],
        disk: &DiskMetrics,
        mut wait_for_stop_request: impl AsyncFnMut(),
    ) -> Result<Exit> {
        tokio::select! {
            () = wait_for_stop_request() => self.begin_stop(),
            () = self.wait_for_request(true) => tracing::info!("a drain is requested through the API"),
        }
        let wait_for_interruption = async {
            if !self.is_stopping.load(Relaxed) {
                wait_for_stop_request().await;
                self.begin_stop();
            }
            wait_for_stop_request().await;
        };
        tokio::select! {
            biased;
            () = self.wait_for_request(false) => return Ok(Exit::Restart),
            result = drain_threads(threads, config.drain_timeout, disk, wait_for_interruption) => result?,
        }
        if self.is_stopping.load(Relaxed) {
            return Ok(Exit::Stop);
        }
        self.is_drained.store(true, Relaxed);
        tracing::info!("drained; stop this server and discard its disk, or undrain it through its own API");
        tokio::select! {
            () = wait_for_stop_request() => Ok(Exit::Stop),
            () = self.wait_for_request(false) => Ok(Exit::Restart),
        }
    }

    fn begin_stop(&self) {
        self.request_drain(true);
        self.is_stopping.store(true, Relaxed);
    }
}
