//! The back end of the playable demo. It plays the part of a studio's matchmaker, runs the opponents as native UDP
//! clients, and kills the servers that it started when the page asks. The servers themselves have no such control.

mod bots;
mod http;

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use framelog_runner::{ClusterOptions, LocalCluster, check_interruption};
use tokio::net::TcpListener;

const SERVER_COUNT: usize = 3;
const RESTART_DELAY: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct PlaygroundOptions {
    /// The `framelog` binary.
    pub program: PathBuf,
    /// The built page.
    pub site_directory: PathBuf,
    /// The loopback port of the page, or 0 for any.
    pub port: u16,
    pub match_duration_s: u32,
}

struct Playground {
    cluster: LocalCluster,
    match_duration_s: u32,
    /// When each server that is down starts again.
    restart_times: [Option<Instant>; SERVER_COUNT],
    /// The final state hash of each bot that has finished, by room id.
    bot_hashes: HashMap<String, Vec<u64>>,
}

#[derive(Clone)]
struct SharedPlayground(Arc<Mutex<Playground>>);

impl SharedPlayground {
    fn lock(&self) -> MutexGuard<'_, Playground> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Playground {
    fn kill_server(&mut self, index: usize) {
        self.cluster.kill_server(index);
        self.restart_times[index].get_or_insert(Instant::now() + RESTART_DELAY);
    }

    fn restart_servers(&mut self) -> Result<()> {
        while let Some((index, _)) = self.cluster.poll_exit() {
            self.kill_server(index);
        }
        for (index, restart_time) in self.restart_times.iter_mut().enumerate() {
            if restart_time.take_if(|time| *time <= Instant::now()).is_some() {
                self.cluster.start_server(index, Default::default())?;
            }
        }
        Ok(())
    }
}

/// Serves the demo until the process is interrupted. `on_ready` gets the page's address.
pub fn run_playground(options: PlaygroundOptions, on_ready: impl FnOnce(SocketAddr)) -> Result<()> {
    let PlaygroundOptions { program, site_directory, port, match_duration_s } = options;
    ensure!(
        site_directory.join("index.html").is_file(),
        "{} holds no built page; run web/play in a checkout, which builds and serves it",
        site_directory.display()
    );
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot bind TCP port {port} for the page"))?;
        let address = listener.local_addr()?;
        let cluster =
            LocalCluster::start(ClusterOptions { has_gateways: true, ..ClusterOptions::new(program, SERVER_COUNT) })?;
        let playground =
            Playground { cluster, match_duration_s, restart_times: [None; SERVER_COUNT], bot_hashes: HashMap::new() };
        let playground = SharedPlayground(Arc::new(Mutex::new(playground)));
        on_ready(address);
        let supervise_servers = async {
            while check_interruption().is_ok() {
                playground.lock().restart_servers()?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        tokio::select! {
            result = supervise_servers => result,
            result = axum::serve(listener, http::build_router(playground.clone(), site_directory)) => Ok(result?),
        }
    })
}
