//! WebSocket connections. The first message is text: the hash with which the browser can then open WebTransport.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use framelog_protocol::MAX_DATAGRAM_BYTES;
use futures_util::stream::SplitSink;
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};

use crate::probe::{answer_probe, is_probe};
use crate::relay::{DatagramSink, Relay};
use crate::{HANDSHAKE_TIMEOUT, SharedState};

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const TLS_HANDSHAKE_BYTE: u8 = 22;
const READ_BUFFER_BYTES: usize = 4096;
const MAX_WRITE_BUFFER_BYTES: usize = 16 * 1024;
/// The buffer with which the first byte is inspected. Larger reads bypass it.
const PEEK_BUFFER_BYTES: usize = 512;

pub(crate) async fn accept_connections(listener: TcpListener, state: Arc<SharedState>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let Ok(permit) = state.connection_permits.clone().try_acquire_owned() else { continue };
        let state = state.clone();
        tokio::spawn(async move {
            if let Err(error) = serve_tcp_stream(stream, &state).await {
                tracing::debug!("a WebSocket connection ended: {error:#}");
            }
            drop(permit);
        });
    }
}

async fn serve_tcp_stream(stream: TcpStream, state: &SharedState) -> Result<()> {
    stream.set_nodelay(true)?;
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    // A browser refuses a self-signed certificate for WebSocket, and a native client always uses TLS.
    let mut first_byte = [TLS_HANDSHAKE_BYTE];
    if state.config.certificate_files.is_none() {
        timeout_at(deadline, stream.peek(&mut first_byte)).await??;
    }
    if first_byte != [TLS_HANDSHAKE_BYTE] {
        return serve_connection(stream, deadline, state).await;
    }
    let handshake = state.get_credentials().web_socket_acceptor.accept(stream);
    serve_connection(timeout_at(deadline, handshake).await??, deadline, state).await
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin,
    handshake_deadline: Instant,
    state: &SharedState,
) -> Result<()> {
    let mut stream = BufReader::with_capacity(PEEK_BUFFER_BYTES, stream);
    if timeout_at(handshake_deadline, is_probe(&mut stream)).await?? {
        return timeout_at(handshake_deadline, answer_probe(stream, state)).await?;
    }
    let mut route = None;
    #[allow(clippy::result_large_err, reason = "tungstenite defines the callback's signature")]
    let select_route = |request: &Request, response: Response| {
        route = state.find_route(request.uri().path());
        route.map(|_| response).ok_or_else(|| {
            let mut refusal = ErrorResponse::new(Some("the path names no client port of this server".into()));
            *refusal.status_mut() = StatusCode::NOT_FOUND;
            refusal
        })
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(MAX_WRITE_BUFFER_BYTES)
        .max_frame_size(Some(MAX_DATAGRAM_BYTES))
        .max_message_size(Some(MAX_DATAGRAM_BYTES));
    let handshake = accept_hdr_async_with_config(stream, select_route, Some(config));
    let mut socket = timeout_at(handshake_deadline, handshake).await??;
    let relay = Relay::open(route.context("the handshake selected no route")?).await?;
    let hash_message = Message::text(state.get_credentials().certificate_hash.clone());
    timeout_at(handshake_deadline, socket.send(hash_message)).await??;
    let (mut sink, mut messages) = socket.split();
    let forward_upstream = async {
        while let Some(message) = messages.next().await {
            if let Message::Binary(datagram) = message? {
                relay.send_upstream(&datagram);
            }
        }
        Ok(())
    };
    tokio::select! {
        result = forward_upstream => result,
        result = relay.forward_downstream(&mut sink, handshake_deadline) => result,
    }
}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> DatagramSink for SplitSink<WebSocketStream<S>, Message> {
    async fn send_downstream(&mut self, datagram: &[u8]) -> Result<()> {
        Ok(self.send(Message::binary(datagram.to_vec())).await?)
    }
}
