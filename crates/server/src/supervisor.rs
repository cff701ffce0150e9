//! The life of a server: start the threads, serve HTTP, drain on request, and end on the first failure.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use framelog_cluster::ClusterConfig;
use framelog_gateway::Gateway;
use framelog_metadata::Seeds;
use framelog_node::ReadinessError;
use framelog_protocol::BootId;
use framelog_wal::FULL_DISK_RETRY_INTERVAL;
use rand::{TryRngCore, rngs::OsRng};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::capacity::estimate_room_capacity;
use crate::data_directory::DataDirectory;
use crate::disk_monitor::monitor_disk;
use crate::event_loop::Clock;
use crate::exporter::export_records;
use crate::full_disk::FullDiskRetry;
use crate::http::{MAX_CONNECTION_COUNT, build_router, serve_connections};
use crate::lifecycle::{Exit, Lifecycle};
use crate::logging::{flush_log, initialize_logging};
use crate::marker_file::MarkerDirectory;
use crate::node_updates::{forward_drain_requests, measure_capacity, publish_reports, read_clock_origin_unix_ms};
use crate::quarantine::start_quarantine_checks;
use crate::registry_thread::create_registry_channel;
use crate::scheduling::disable_huge_pages;
use crate::seeds::resolve_seeds_periodically;
use crate::signals::{ServerSignals, listen_for_signals};
use crate::sockets::{ThreadSockets, bind_sockets};
use crate::startup::ServerContext;
use crate::thread_handle::{Command, ThreadHandle};
use crate::wal_replay::{OpenedDisk, create_replay_channel, replay_wal};
use crate::wal_writer::create_wal_channel;
use crate::{Bootstrap, IoFactory, ServerConfig};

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
pub fn run(config: ServerConfig, io_factory: Arc<dyn IoFactory>, signals: ServerSignals) -> Result<()> {
    initialize_logging(config.log_format);
    disable_huge_pages();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut stop_requests = listen_for_signals(signals, config.credentials.clone())?;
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
    // It outlasts a restart, because its threads have too low a priority to free its address in time.
    let mut gateway = None;
    while serve_until_exit(config.clone(), io_factory.clone(), &mut gateway, &mut wait_for_stop_request).await?
        == Exit::Restart
    {
        tracing::info!("the drain is cancelled, so the server starts again from its disk");
    }
    Ok(())
}

async fn serve_until_exit(
    config: ServerConfig,
    io_factory: Arc<dyn IoFactory>,
    gateway: &mut Option<Gateway>,
    mut wait_for_stop_request: impl AsyncFnMut(),
) -> Result<Exit> {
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
    let clock = Clock { io_factory, start: Instant::now() };
    let (sockets, packet_path) = bind_sockets(&config, &*clock.io_factory)?;
    let cluster_config = ClusterConfig {
        seed_addresses: Vec::new(),
        may_found_cluster: config.bootstrap == Bootstrap::Auto,
        founding_delay_us: ClusterConfig::FOUNDING_DELAY_US,
        thread_count: config.thread_count,
        has_colocated_players: config.has_colocated_players,
        room_capacity: config
            .max_rooms_per_thread
            .unwrap_or_else(|| estimate_room_capacity(config.thread_count, packet_path)),
        replay_retention_s: config.retention.as_secs() as u32,
        requires_export: config.bucket.is_some(),
        clock_origin_unix_ms: read_clock_origin_unix_ms(&clock),
        bootstrap_address: config.bootstrap_address.clone(),
        gateway_ports: config.gateway.as_ref().map(|gateway| gateway.advertised_ports),
    };
    let context = Arc::new(ServerContext {
        config,
        cluster_config,
        data_directory,
        marker_directory,
        clock,
        boot_id: BootId(OsRng.try_next_u64()?.max(1)),
        disk_metrics: Default::default(),
    });
    let config = &context.config;
    let quarantines = context.data_directory.list_quarantines()?;

    if let (None, Some(gateway_config)) = (&gateway, &config.gateway) {
        *gateway = Some(Gateway::start(gateway_config.clone()).await?);
    }
    let (failure_sender, mut failures) = mpsc::unbounded_channel();
    let threads = start_threads(&context, sockets, Spawner(failure_sender))?;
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
    let lifecycle = Arc::new(Lifecycle::new(config.server_id, config.zone));
    let router = build_router(
        threads.clone(),
        config.credentials.clone(),
        context.disk_metrics.clone(),
        lifecycle.clone(),
        config.bucket.clone(),
    );
    let (disk, file_system) = (&context.disk_metrics, context.data_directory.get_file_system());
    let get_tls_acceptor =
        || Some(config.credentials.get_current().api_certificate.as_ref()?.tls_config.clone().into());
    let result = tokio::select! {
        Some(failure) = failures.recv() => Err(failure),
        result = lifecycle.wait_for_exit(config, &threads, disk, &mut wait_for_stop_request) => result,
        never = forward_drain_requests(&threads, &lifecycle) => match never {},
        never = publish_reports(config.server_id, &threads, &lifecycle, disk, &context.clock) => match never {},
        never = measure_capacity(config.server_id, &threads[0], disk) => match never {},
        never = export_records(config.bucket.as_ref(), &threads, file_system, disk) => match never {},
        never = warn_while_unready(config, &threads) => match never {},
        never = serve_connections(listener, router, get_tls_acceptor, MAX_CONNECTION_COUNT) => match never {},
        never = config.credentials.apply_reloads(&threads, gateway.as_ref()) => match never {},
        never = announce_seeds(config, &threads) => match never {},
        Err(error) = monitor_disk(&context, &threads) => Err(error),
    };
    let stop_threads = async {
        broadcast_command(&threads, || Command::Stop).await;
        while failures.recv().await.is_some() {}
    };
    if matches!(result, Ok(Exit::Restart)) {
        // The threads hold the lock of the data directory, however long their last writes take.
        tokio::select! {
            () = stop_threads => {}
            () = wait_for_stop_request() => bail!("the server was stopped while its restart waited for the disk"),
        }
    } else {
        _ = timeout(STOP_TIMEOUT, stop_threads).await;
    }
    result.inspect(|_| tracing::info!("stopped")).inspect_err(|error| tracing::error!("{error:#}"))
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

fn start_threads(
    context: &Arc<ServerContext>,
    sockets: Vec<ThreadSockets>,
    spawner: Spawner,
) -> Result<Vec<ThreadHandle>> {
    let channels = sockets.iter().map(|_| ThreadHandle::create_channel()).collect::<Result<Vec<_>, _>>()?;
    let threads = Vec::from_iter(channels.iter().map(|(thread, _)| thread.clone()));
    threads.iter().for_each(|thread| thread.set_restoring(true));
    let (wal_handles, wal_writer) = create_wal_channel(threads.iter().map(|thread| thread.notifier.clone()));
    let (registry_handles, registry) = create_registry_channel(threads.iter().map(|thread| thread.notifier.clone()));
    let (mut replay_senders, handles) = (Vec::new(), wal_handles.into_iter().zip(registry_handles));
    for (((thread_index, sockets), channel), handles) in (0..).zip(sockets).zip(channels).zip(handles) {
        let (context, thread_spawner) = (context.clone(), spawner.clone());
        let (replay_sender, replay_messages) = create_replay_channel();
        replay_senders.push(replay_sender);
        spawner.spawn_thread(format!("node-{thread_index}"), move || {
            context.run_thread(thread_index, sockets, channel, handles, replay_messages, thread_spawner)
        })?;
    }
    let (context, thread_spawner) = (context.clone(), spawner.clone());
    spawner.spawn_thread("wal".into(), move || match replay_wal(&context, replay_senders) {
        Ok(Some(OpenedDisk { wal, registry: opened_registry, marker_file })) => {
            registry.start_threads(&thread_spawner, context.clock.clone(), opened_registry, marker_file.clone())?;
            wal_writer.write_batches(wal, marker_file.as_deref())
        }
        Ok(None) => Ok(()),
        // The server refuses to start, which is no failure of a thread.
        Err(error) => thread_spawner.0.send(error).map_err(|unsent| unsent.0),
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
                Some(Err(error @ (ReadinessError::NotJoined | ReadinessError::TooFewServers))) => tracing::warn!(
                    seeds = config.seeds.join(","),
                    peer_address = %config.peer_advertised_address,
                    "not ready: {error}. A cluster needs three servers; check that they run, that --seeds has their peer \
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
    let announce_addresses = async |seeds: Seeds| broadcast_command(threads, || Command::SetSeeds(seeds.clone())).await;
    resolve_seeds_periodically(&config.seeds, config.peer_advertised_address, resolve_seed, announce_addresses).await
}
