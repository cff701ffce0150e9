//! WebTransport sessions. A framelog datagram that exceeds the QUIC datagram size travels on a stream of its own.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use framelog_protocol::MAX_DATAGRAM_BYTES;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;
use wtransport::config::QuicTransportConfig;
use wtransport::endpoint::IncomingSession;
use wtransport::endpoint::endpoint_side::Server;
use wtransport::error::SendDatagramError;
use wtransport::tls::WEBTRANSPORT_ALPN;
use wtransport::{Connection, Endpoint, ServerConfig};

use crate::certificate::Credentials;
use crate::relay::{DatagramSink, Relay};
use crate::{HANDSHAKE_TIMEOUT, SharedState};

/// The bound on each of a connection's buffers.
const BUFFER_BYTES: u32 = 64 * 1024;
/// HTTP/3 itself takes one bidirectional and three unidirectional streams.
const MAX_BIDIRECTIONAL_STREAM_COUNT: u32 = 2;
const MAX_UNIDIRECTIONAL_STREAM_COUNT: u32 = 32;

pub(crate) fn build_config(address: SocketAddr, credentials: &Credentials) -> ServerConfig {
    let mut tls_config = credentials.tls_config.clone();
    tls_config.alpn_protocols = vec![WEBTRANSPORT_ALPN.to_vec()];
    let mut transport = QuicTransportConfig::default();
    transport
        .max_concurrent_bidi_streams(MAX_BIDIRECTIONAL_STREAM_COUNT.into())
        .max_concurrent_uni_streams(MAX_UNIDIRECTIONAL_STREAM_COUNT.into())
        .receive_window(BUFFER_BYTES.into())
        .send_window(BUFFER_BYTES.into())
        .datagram_receive_buffer_size(Some(BUFFER_BYTES as usize))
        .datagram_send_buffer_size(BUFFER_BYTES as usize);
    ServerConfig::builder().with_bind_address(address).with_custom_tls_and_transport(tls_config, transport).build()
}

pub(crate) async fn accept_connections(endpoint: Arc<Endpoint<Server>>, state: Arc<SharedState>) {
    loop {
        let incoming = endpoint.accept().await;
        // A forged source address must not take a permit or cost a signature.
        if !incoming.remote_address_validated() {
            incoming.retry();
            continue;
        }
        let Ok(permit) = state.connection_permits.clone().try_acquire_owned() else {
            incoming.refuse();
            continue;
        };
        let state = state.clone();
        tokio::spawn(async move {
            if let Err(error) = serve_session(incoming, &state).await {
                tracing::debug!("a WebTransport session ended: {error:#}");
            }
            drop(permit);
        });
    }
}

async fn serve_session(incoming: IncomingSession, state: &SharedState) -> Result<()> {
    let accept_session = async {
        let request = incoming.await?;
        let Some(route) = state.find_route(request.path()) else {
            request.not_found().await;
            bail!("the path names no client port of this server");
        };
        Ok((Relay::open(route).await?, request.accept().await?))
    };
    let (relay, connection) = timeout(HANDSHAKE_TIMEOUT, accept_session).await??;
    let mut sink = &connection;
    tokio::select! {
        result = forward_datagrams(&connection, &relay) => result,
        result = forward_streams(&connection, &relay) => result,
        result = relay.forward_downstream(&mut sink) => result,
    }
}

async fn forward_datagrams(connection: &Connection, relay: &Relay) -> Result<()> {
    loop {
        relay.send_upstream(&connection.receive_datagram().await?);
    }
}

async fn forward_streams(connection: &Connection, relay: &Relay) -> Result<()> {
    let mut datagram = Vec::new();
    loop {
        datagram.clear();
        let mut stream = connection.accept_uni().await?.take(MAX_DATAGRAM_BYTES as u64 + 1);
        if stream.read_to_end(&mut datagram).await.is_ok() {
            relay.send_upstream(&datagram);
        }
    }
}

impl DatagramSink for &Connection {
    async fn send_downstream(&mut self, datagram: &[u8]) -> Result<()> {
        match self.send_datagram(datagram) {
            // Dropping the stream finishes it without waiting for an acknowledgement.
            Err(SendDatagramError::TooLarge) => Ok(self.open_uni().await?.await?.write_all(datagram).await?),
            result => Ok(result?),
        }
    }
}
