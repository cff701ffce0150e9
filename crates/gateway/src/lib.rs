//! The gateway of one server, for browsers and for native clients without UDP.
//!
//! A browser opens one connection per replica, at the path `/v1/datagrams/PORT`, where `PORT` is one of this server's
//! advertised client ports. Each WebTransport datagram, unidirectional stream or binary WebSocket message is one
//! framelog datagram, still encrypted end to end. The gateway has no key to them, and reaches no other address.

mod certificate;
mod congestion;
mod http3;
mod probe;
mod relay;
mod scheduling;
mod stateless_reset;
mod web_socket;
mod web_transport;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use framelog_net::{bind_tcp_listener, bind_udp_socket};
use framelog_protocol::GatewayPorts;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, watch};
use tokio::task::AbortHandle;
use wtransport::quinn::{Endpoint, TokioRuntime};

use crate::certificate::Credentials;
pub use crate::certificate::{LoadedCertificate, get_certificate_expiry_unix_s};
pub use crate::stateless_reset::StatelessResetKey;

/// How long a browser may take from its first packet to the server's answer to a hello, which only a token gets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a stop waits for the packets that close the QUIC connections to be sent.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(100);
const CERTIFICATE_RELOAD_INTERVAL: Duration = Duration::from_secs(3600);
/// File descriptors that the gateway leaves to the WALs, the replays and the API.
const RESERVED_FILE_COUNT: u64 = 2048;
/// A WebSocket connection holds a TCP and a UDP socket.
const FILES_PER_CONNECTION: u64 = 2;

/// The PEM files of a certificate chain and its private key.
#[derive(Clone, Debug)]
pub struct CertificateFiles {
    pub certificate_path: PathBuf,
    pub private_key_path: PathBuf,
}

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The address of both the TCP socket for WebSocket and the UDP socket for WebTransport.
    pub listen_address: SocketAddr,
    /// What this server's tokens tell native clients.
    pub advertised_ports: GatewayPorts,
    /// Without them, TLS has a self-signed certificate and is optional for WebSocket.
    pub certificate_files: Option<CertificateFiles>,
    /// Pairs of an advertised client port and the local address that it stands for.
    pub routes: Vec<(u16, SocketAddr)>,
    pub thread_count: usize,
    pub max_connection_count: usize,
    pub stateless_reset_key: StatelessResetKey,
}

struct SharedState {
    config: GatewayConfig,
    credentials: RwLock<Arc<Credentials>>,
    connection_permits: Arc<Semaphore>,
}

impl SharedState {
    fn find_route(&self, path: &str) -> Option<SocketAddr> {
        let port: u16 = path.strip_prefix("/v1/datagrams/")?.parse().ok()?;
        self.config.routes.iter().find(|route| route.0 == port).map(|route| route.1)
    }

    fn get_credentials(&self) -> Arc<Credentials> {
        self.credentials.read().expect("no holder of the lock panics").clone()
    }
}

/// A running gateway. On drop it closes its connections, which blocks for at most 100 ms. Its address may stay bound for longer.
#[derive(Debug)]
pub struct Gateway {
    runtime: Option<Runtime>,
    listeners: Option<Listeners>,
    local_address: SocketAddr,
}

#[derive(Debug)]
struct Listeners {
    endpoint: Endpoint,
    web_socket_task: AbortHandle,
    certificate_files: watch::Sender<Option<CertificateFiles>>,
}

impl Gateway {
    /// Binds the sockets and starts serving on threads of its own, which get only CPU time that no other thread needs.
    pub async fn start(config: GatewayConfig) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.thread_count)
            .thread_name("gateway")
            .on_thread_start(scheduling::use_idle_policy)
            .enable_all()
            .build()?;
        let local_address = config.listen_address;
        let startup = runtime.spawn(start_listeners(config));
        let mut gateway = Self { runtime: Some(runtime), listeners: None, local_address };
        gateway.local_address = gateway.listeners.insert(startup.await??).endpoint.local_addr()?;
        Ok(gateway)
    }

    /// Makes a gateway that was started with certificate files read `files` now, and from now on.
    pub fn request_certificate_reload(&self, files: &CertificateFiles) {
        self.listeners.iter().for_each(|listeners| _ = listeners.certificate_files.send(Some(files.clone())));
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let Some(runtime) = self.runtime.take() else { return };
        if let Some(Listeners { endpoint, web_socket_task, .. }) = self.listeners.take() {
            web_socket_task.abort();
            let (sender, receiver) = mpsc::channel();
            runtime.spawn(async move {
                endpoint.close(web_transport::H3_NO_ERROR.into(), b"");
                endpoint.wait_idle().await;
                sender.send(())
            });
            _ = receiver.recv_timeout(CLOSE_TIMEOUT);
        }
        runtime.shutdown_background();
    }
}

/// Raises the limit on open files as far as allowed, and returns how many connections fit below it.
fn limit_connection_count(requested_count: usize) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, the current limit applies.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::from(u32::MAX));
    let possible_count = file_limit.saturating_sub(RESERVED_FILE_COUNT) / FILES_PER_CONNECTION;
    ensure!(
        possible_count > 0,
        "the gateway needs over {RESERVED_FILE_COUNT} open files, but the limit is {file_limit}"
    );
    Ok(requested_count.min(possible_count as usize))
}

async fn start_listeners(config: GatewayConfig) -> Result<Listeners> {
    let credentials = Credentials::load(config.certificate_files.as_ref()).await?;
    let describe_failure =
        |protocol| format!("cannot bind {protocol} address {} for the gateway", config.listen_address);
    let listener = bind_tcp_listener(config.listen_address)
        .and_then(TcpListener::from_std)
        .with_context(|| describe_failure("TCP"))?;
    let address = listener.local_addr()?;
    let socket = bind_udp_socket(address).with_context(|| describe_failure("UDP"))?;
    let (endpoint_config, server_config) =
        (config.stateless_reset_key.build_endpoint_config(), web_transport::build_config(address, &credentials));
    let endpoint = Endpoint::new(endpoint_config, Some(server_config), socket, Arc::new(TokioRuntime))?;
    let max_connection_count = limit_connection_count(config.max_connection_count)?;
    tracing::info!(%address, max_connection_count, has_tls = config.certificate_files.is_some(), "started the gateway");
    let state = Arc::new(SharedState {
        config,
        credentials: RwLock::new(Arc::new(credentials)),
        connection_permits: Arc::new(Semaphore::new(max_connection_count)),
    });
    let web_socket_task = tokio::spawn(web_socket::accept_connections(listener, state.clone())).abort_handle();
    let (certificate_files, mut current_files) = watch::channel(state.config.certificate_files.clone());
    let listeners = Listeners { endpoint: endpoint.clone(), web_socket_task, certificate_files };
    tokio::spawn(web_transport::accept_connections(endpoint.clone(), state.clone()));
    tokio::spawn(async move {
        while !matches!(tokio::time::timeout(CERTIFICATE_RELOAD_INTERVAL, current_files.changed()).await, Ok(Err(_))) {
            let files = current_files.borrow().clone();
            if let Err(error) = reload_credentials(&endpoint, &state, files.as_ref()).await {
                tracing::warn!("the gateway keeps its previous certificate: {error:#}");
            }
        }
    });
    Ok(listeners)
}

/// Picks up renewed files, or replaces the self-signed certificate, which browsers accept for only two weeks.
async fn reload_credentials(endpoint: &Endpoint, state: &SharedState, files: Option<&CertificateFiles>) -> Result<()> {
    let credentials = Credentials::load(files).await?;
    endpoint.set_server_config(Some(web_transport::build_config(endpoint.local_addr()?, &credentials)));
    *state.credentials.write().expect("no holder of the lock panics") = Arc::new(credentials);
    Ok(())
}
