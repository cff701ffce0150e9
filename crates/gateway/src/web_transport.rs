//! WebTransport sessions. A framelog datagram that exceeds the QUIC datagram size travels on a stream of its own.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use wtransport::ServerConfig;
use wtransport::config::QuicTransportConfig;
use wtransport::proto::session::SessionResponse;
use wtransport::quinn::{self, Connection, Endpoint, Incoming};
use wtransport::tls::WEBTRANSPORT_ALPN;

use crate::certificate::Credentials;
use crate::congestion::FixedWindow;
use crate::http3::{Session, discard_stream};
use crate::relay::{DatagramSink, Relay};
use crate::{HANDSHAKE_TIMEOUT, SharedState};

/// The bound on each of a connection's buffers.
const BUFFER_BYTES: u32 = 64 * 1024;
/// HTTP/3 itself takes one bidirectional and three unidirectional streams.
const MAX_BIDIRECTIONAL_STREAM_COUNT: u32 = 2;
/// A burst of 52 snapshot chunks may need a stream for each, and a quarter of the limit may await its renewal.
const MAX_UNIDIRECTIONAL_STREAM_COUNT: u32 = 80;
pub(crate) const H3_NO_ERROR: u32 = 0x100;

pub(crate) fn build_config(address: SocketAddr, credentials: &Credentials) -> quinn::ServerConfig {
    let mut tls_config = credentials.tls_config.clone();
    tls_config.alpn_protocols = vec![WEBTRANSPORT_ALPN.to_vec()];
    let mut transport = QuicTransportConfig::default();
    transport
        .congestion_controller_factory(Arc::new(FixedWindow))
        .max_concurrent_bidi_streams(MAX_BIDIRECTIONAL_STREAM_COUNT.into())
        .max_concurrent_uni_streams(MAX_UNIDIRECTIONAL_STREAM_COUNT.into())
        .receive_window(BUFFER_BYTES.into())
        .send_window(BUFFER_BYTES.into())
        .datagram_receive_buffer_size(Some(BUFFER_BYTES as usize))
        .datagram_send_buffer_size(BUFFER_BYTES as usize);
    ServerConfig::builder()
        .with_bind_address(address)
        .with_custom_tls_and_transport(tls_config, transport)
        .build()
        .quic_config()
        .clone()
}

pub(crate) async fn accept_connections(endpoint: Endpoint, state: Arc<SharedState>) {
    while let Some(incoming) = endpoint.accept().await {
        // A forged source address must not take a permit or cost a signature.
        if !incoming.remote_address_validated() {
            _ = incoming.retry();
            continue;
        }
        let Ok(permit) = state.connection_permits.clone().try_acquire_owned() else {
            incoming.refuse();
            continue;
        };
        let state = state.clone();
        tokio::spawn(async move {
            if let Err(error) = serve_connection(incoming, &state).await {
                tracing::debug!("a WebTransport session ended: {error:#}");
            }
            drop(permit);
        });
    }
}

/// Closes the connection before it returns, so that no connection outlives its permit.
async fn serve_connection(incoming: Incoming, state: &SharedState) -> Result<()> {
    let handshake_deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    let connection = timeout_at(handshake_deadline, incoming).await??;
    let result = serve_session(&connection, handshake_deadline, state).await;
    connection.close(H3_NO_ERROR.into(), b"");
    result
}

async fn serve_session(connection: &Connection, handshake_deadline: Instant, state: &SharedState) -> Result<()> {
    let accept_session = async {
        let (mut session, request, request_stream) = Session::accept_request(connection).await?;
        let Some(route) = state.find_route(request.path()) else {
            session.send_response(SessionResponse::not_found()).await?;
            bail!("the path names no client port of this server");
        };
        let relay = Relay::open(route).await?;
        session.send_response(SessionResponse::ok()).await?;
        Ok((relay, session, request_stream))
    };
    let (relay, session, request_stream) = timeout_at(handshake_deadline, accept_session).await??;
    let mut sink = &session;
    tokio::select! {
        // Datagrams that arrived before the session's end are still forwarded.
        biased;
        result = session.receive_datagrams(|datagram| relay.send_upstream(datagram)) => result,
        result = forward_streams(connection, &session, &relay) => result,
        result = relay.forward_downstream(&mut sink, handshake_deadline) => result,
        result = discard_stream(request_stream) => result,
    }
}

async fn forward_streams(connection: &Connection, session: &Session<'_>, relay: &Relay) -> Result<()> {
    let mut reads = FuturesUnordered::new();
    loop {
        tokio::select! {
            stream = connection.accept_uni() => reads.push(session.read_stream(stream?)),
            Some(result) = reads.next() => if let Ok(Some(datagram)) = result {
                relay.send_upstream(&datagram);
            },
        }
    }
}

impl DatagramSink for &Session<'_> {
    async fn send_downstream(&mut self, datagram: &[u8]) -> Result<()> {
        self.send_payload(datagram).await
    }
}
