//! `HEAD` requests, with which a browser tests its path without failing a WebSocket.
//!
//! A request may carry one datagram, as `?datagram=HEX`. It restarts the player's reconnect window however long the
//! browser then takes to open a connection. The server's answer is discarded.

use anyhow::{Result, ensure};
use framelog_protocol::GatewayHeader;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::SharedState;
use crate::relay::Relay;

const MAX_REQUEST_BYTES: u64 = 64 * 1024;
const RESPONSE: &[u8] = b"HTTP/1.1 204 No Content\r\nAccess-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n";

/// Waits for the first byte of a request, without consuming it, and returns whether it is that of `HEAD`.
pub(crate) async fn is_probe(stream: &mut (impl AsyncBufRead + Unpin)) -> Result<bool> {
    Ok(stream.fill_buf().await?.starts_with(b"H"))
}

pub(crate) async fn answer_probe(stream: impl AsyncBufRead + AsyncWrite + Unpin, state: &SharedState) -> Result<()> {
    let (mut request, mut line) = (stream.take(MAX_REQUEST_BYTES), Vec::new());
    request.read_until(b'\n', &mut line).await?;
    if let Some((path, datagram)) = parse_request_line(&line)
        && let Some(route) = state.find_route(path)
    {
        Relay::open(route).await?.send_datagram(Some(GatewayHeader::Probe), &datagram);
    }
    // Closing a socket with unread bytes would reset the connection.
    while !line.trim_ascii().is_empty() {
        line.clear();
        let byte_count = request.read_until(b'\n', &mut line).await?;
        ensure!(byte_count > 0, "a HEAD request is truncated or has over {MAX_REQUEST_BYTES} bytes");
    }
    let mut stream = request.into_inner();
    stream.write_all(RESPONSE).await?;
    Ok(stream.shutdown().await?)
}

/// Returns the path and the datagram, if the request carries one.
fn parse_request_line(line: &[u8]) -> Option<(&str, Vec<u8>)> {
    let (target, _version) = str::from_utf8(line).ok()?.strip_prefix("HEAD ")?.split_once(' ')?;
    let (path, digits) = target.split_once("?datagram=")?;
    Some((path, hex::decode(digits).ok()?))
}
