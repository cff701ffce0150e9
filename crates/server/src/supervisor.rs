//! The life of a server: start the threads, serve HTTP, drain on request, and end on the first failure.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use framelog_cluster::ClusterConfig;
use framelog_gateway::Gateway;
use framelog_node::ReadinessError;
use framelog_wal::FULL_DISK_RETRY_INTERVAL;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::capacity::estimate_room_capacity;
use crate::data_directory::DataDirectory;
use crate::disk_monitor::monitor_disk;
use crate::drain::drain_threads;
use crate::event_loop::Clock;
use crate::full_disk::FullDiskRetry;
use crate::http::{MAX_CONNECTION_COUNT, build_router, serve_connections};
use crate::logging::{flush_log, initialize_logging};
use crate::marker_file::MarkerDirectory;
use crate::quarantine::start_quarantine_checks;
use crate::scheduling::disable_huge_pages;
use crate::seeds::{ResolvedSeeds, resolve_seeds_periodically};
use crate::signals::listen_for_stop_requests;
use crate::startup::ServerContext;
use crate::thread_handle::{Command, ThreadHandle};
use crate::wal_replay::{create_replay_channel, replay_wal};
use crate::wal_writer::create_wal_channel;
use crate::{IoFactory, ServerConfig};

const READINESS_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// How long threads get to finish their current write once the server stops.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// Starts threads that report how they ended. The channel closes when all of them have ended.
#[derive(Clone)]
pub(crate) struct Spawner(mpsc::UnboundedSender<anyhow::Error>);

impl Spawner {
    pub fn spawn_thread(&self, name: String, body: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        let failures = self.0.clone();
        std::thread::Builder::new().name(name.clone()).spawn(move || {
            if let Err(error) = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
                _ = failures.send(error.context(format!("thread {name} failed")));
            }
        })?;
        Ok(())
    }
}

/// Runs a server until SIGTERM, SIGINT or SIGQUIT has drained it, or until a socket or a disk fails. Only a second
/// Ctrl-C ends the drain early. The server logs to standard error, at the level in `RUST_LOG`.
pub fn run(config: ServerConfig, io_factory: Arc<dyn IoFactory>) -> Result<()> {
    initialize_logging(config.log_format);
    disable_huge_pages();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut stop_requests = listen_for_stop_requests()?;
    let result = runtime.block_on(serve(config, io_factory, async || _ = stop_requests.recv().await));
    // A name lookup in progress must not delay the exit.
    runtime.shutdown_background();
    flush_log();
    result
}

/// Like [`run`], on the caller's Tokio runtime, with `wait_for_stop_request` in place of the signals. Its first
/// return starts the drain, and its second ends it.
pub async fn serve(
    config: ServerConfig,
    io_factory: Arc<dyn IoFactory>,
    mut wait_for_stop_request: impl AsyncFnMut(),
) -> Result<()> {
    let marker_directory = MarkerDirectory::open(config.marker_directory.as_deref(), config.server_id)?;
    let data_directory = tokio::select! {
        biased;
        result = open_data_directory(&config, &*io_factory) => result?,
        () = wait_for_stop_request() => bail!("the server was stopped while the disk of --data-directory was full"),
    };
    let api_address = config.api_listen_address;
    let listener = framelog_net::bind_tcp_listener(api_address)
        .and_then(TcpListener::from_std)
        .with_context(|| format!("cannot bind TCP address {api_address} of --api-listen"))?;
    let cluster_config = ClusterConfig {
        seed_addresses: Vec::new(),
        formation_delay_us: ClusterConfig::SEED_CONTACT_INTERVAL_US,
        thread_count: config.thread_count,
        has_colocated_players: config.has_colocated_players,
        room_capacity: config.max_rooms_per_thread.unwrap_or_else(|| estimate_room_capacity(config.thread_count)),
        replay_retention_s: config.retention.as_secs() as u32,
        #[expect(
            clippy::disallowed_methods,
            reason = "only the feed's has_gap uses it, once no monotonic clock is left"
        )]
        clock_origin_unix_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64,
        bootstrap_address: config.bootstrap_address.clone(),
    };
    let clock = Clock { io_factory, start: Instant::now() };
    let context = Arc::new(ServerContext {
        config,
        cluster_config,
        data_directory,
        marker_directory,
        clock,
        disk_metrics: Default::default(),
    });
    let config = &context.config;
    let quarantines = context.data_directory.list_quarantines()?;

    let _gateway = match config.gateway.clone() {
        Some(gateway_config) => Some(Gateway::start(gateway_config).await?),
        None => None,
    };
    let (failure_sender, mut failures) = mpsc::unbounded_channel();
    let threads = start_threads(&context, Spawner(failure_sender))?;
    tracing::info!(
        server_id = config.server_id.0,
        zone = %config.zone,
        thread_count = config.thread_count,
        max_rooms_per_thread = context.cluster_config.room_capacity,
        client_address = %config.client_advertised_address,
        peer_address = %config.peer_advertised_address,
        api_address = %listener.local_addr()?,
        version = env!("CARGO_PKG_VERSION"),
        "started"
    );
    start_quarantine_checks(&context, &threads, quarantines);
    let router = build_router(threads.clone(), config.api_keys.clone(), context.disk_metrics.clone());
    let drain_on_request = async {
        wait_for_stop_request().await;
        drain_threads(&threads, config.drain_timeout, &context.disk_metrics, wait_for_stop_request()).await
    };
    let result = tokio::select! {
        Some(failure) = failures.recv() => Err(failure),
        result = drain_on_request => result,
        never = warn_while_unready(config, &threads) => match never {},
        never = serve_connections(listener, router, MAX_CONNECTION_COUNT) => match never {},
        never = announce_seeds(config, &threads) => match never {},
        Err(error) = monitor_disk(&context, &threads) => Err(error),
    };
    let stop_threads = async {
        broadcast_command(&threads, || Command::Stop).await;
        while failures.recv().await.is_some() {}
    };
    _ = timeout(STOP_TIMEOUT, stop_threads).await;
    result.inspect(|()| tracing::info!("stopped")).inspect_err(|error| tracing::error!("{error:#}"))
}

/// Waits while the disk has no space to create the directory or to raise its layout version.
async fn open_data_directory(config: &ServerConfig, io_factory: &dyn IoFactory) -> Result<DataDirectory> {
    let mut retry = FullDiskRetry::default();
    loop {
        match DataDirectory::open(io_factory.get_file_system(), &config.data_directory, config.server_id) {
            Err(error) if retry.should_retry(&error) => sleep(FULL_DISK_RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

fn start_threads(context: &Arc<ServerContext>, spawner: Spawner) -> Result<Vec<ThreadHandle>> {
    let sockets = context.bind_sockets()?;
    let channels = sockets.iter().map(|_| ThreadHandle::create_channel()).collect::<Result<Vec<_>, _>>()?;
    let threads = Vec::from_iter(channels.iter().map(|(thread, _)| thread.clone()));
    threads.iter().for_each(|thread| thread.set_restoring(true));
    let (wal_handles, wal_writer) = create_wal_channel(threads.iter().map(|thread| thread.notifier.clone()));
    let mut replay_senders = Vec::new();
    for (((thread_index, sockets), channel), wal_handle) in (0..).zip(sockets).zip(channels).zip(wal_handles) {
        let (context, thread_spawner) = (context.clone(), spawner.clone());
        let (replay_sender, replay_messages) = create_replay_channel();
        replay_senders.push(replay_sender);
        spawner.spawn_thread(format!("node-{thread_index}"), move || {
            context.run_thread(thread_index, sockets, channel, (wal_handle, replay_messages), thread_spawner)
        })?;
    }
    let (context, failures) = (context.clone(), spawner.0.clone());
    spawner.spawn_thread("wal".into(), move || match replay_wal(&context, replay_senders) {
        Ok((wal, marker_file)) => wal_writer.write_batches(wal, marker_file),
        // The server refuses to start, which is no failure of a thread.
        Err(error) => failures.send(error).map_err(|unsent| unsent.0),
    })?;
    Ok(threads)
}

async fn broadcast_command(threads: &[ThreadHandle], build_command: impl Fn() -> Command) {
    for thread in threads {
        thread.send_command(build_command()).await;
    }
}

/// Logs what the first thread that is not ready waits for.
async fn warn_while_unready(config: &ServerConfig, threads: &[ThreadHandle]) -> std::convert::Infallible {
    loop {
        sleep(READINESS_WARNING_INTERVAL).await;
        for (thread_index, thread) in threads.iter().enumerate() {
            match thread.take_snapshot().await.map(|snapshot| snapshot.readiness) {
                Some(Ok(()) | Err(ReadinessError::Draining)) => continue,
                None if thread.has_ended() => continue,
                None => tracing::warn!(thread_index, "not ready: the event loop is replaying the WAL, or is stuck"),
                // A server with wrong seeds or a wrong cluster secret gets no answer, so it has no other error to report.
                Some(Err(ReadinessError::TooFewServers)) => tracing::warn!(
                    seeds = config.seeds.join(","),
                    peer_address = %config.peer_advertised_address,
                    "not ready: a cluster needs three servers; check that they run, that --seeds has their peer \
                     addresses, that UDP reaches those and this server's peer_address (--peer-advertise), and that \
                     all have the same cluster secret"
                ),
                Some(Err(error)) => tracing::warn!(thread_index, "not ready: {error}"),
            }
            break;
        }
    }
}

async fn announce_seeds(config: &ServerConfig, threads: &[ThreadHandle]) -> std::convert::Infallible {
    let is_reachable = |address: &SocketAddr| address.is_ipv4() || config.peer_listen_address.is_ipv6();
    let resolve_seed = async |seed: &str| Ok(tokio::net::lookup_host(seed).await?.filter(is_reachable).collect());
    let announce_addresses =
        async |seeds: ResolvedSeeds| broadcast_command(threads, || Command::SetSeedAddresses(seeds.clone())).await;
    resolve_seeds_periodically(&config.seeds, config.peer_advertised_address, resolve_seed, announce_addresses).await
}
