//! The API's TCP connections. They share the process's file descriptors with the WALs and the replays, so a caller
//! that leaks connections must not be able to exhaust them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};

/// Half of the usual limit of 1,024 open files. The other half suffices for 64 threads.
pub(crate) const MAX_CONNECTION_COUNT: usize = 512;
/// How long an evicted connection may take to finish its request. An idle one closes at once.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves `router` on up to `max_connection_count` connections. Each further one evicts the oldest.
pub(crate) async fn serve_connections(
    mut listener: TcpListener,
    router: Router,
    max_connection_count: usize,
) -> Infallible {
    let permits = Arc::new(Semaphore::new(max_connection_count));
    // Oldest first. Dropping a sender evicts its connection.
    let mut eviction_senders: VecDeque<oneshot::Sender<Infallible>> = VecDeque::new();
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        eviction_senders.retain(|sender| !sender.is_closed());
        if permits.available_permits() == 0 {
            eviction_senders.pop_front();
        }
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (eviction_sender, eviction) = oneshot::channel();
        eviction_senders.push_back(eviction_sender);
        let router = router.clone();
        tokio::spawn(async move {
            serve_connection(stream, router, eviction).await;
            drop(permit);
        });
    }
}

/// An error ends only this connection, and its caller sees it.
async fn serve_connection(stream: TcpStream, router: Router, eviction: oneshot::Receiver<Infallible>) {
    _ = stream.set_nodelay(true);
    let mut connection =
        pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)));
    tokio::select! {
        biased;
        _ = connection.as_mut() => {}
        _ = eviction => {
            connection.as_mut().graceful_shutdown();
            _ = tokio::time::timeout(EVICTION_TIMEOUT, connection).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Notify;

    use super::*;

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n";

    async fn start_server(router: Router, max_connection_count: usize) -> std::net::SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_connections(listener, router, max_connection_count));
        address
    }

    async fn read_until_closed(stream: &mut TcpStream) -> String {
        let mut text = String::new();
        let result = tokio::time::timeout(Duration::from_secs(30), stream.read_to_string(&mut text)).await;
        result.expect("the server closes the connection").unwrap();
        text
    }

    #[tokio::test]
    async fn leaked_connections_are_closed_and_a_new_one_is_served() {
        let address = start_server(Router::new().route("/", get(async || "ok")), 4).await;
        let mut streams = Vec::new();
        for _ in 0..20 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        for stream in &mut streams[..16] {
            assert_eq!(read_until_closed(stream).await, "");
        }
        for stream in &mut streams[16..] {
            stream.write_all(REQUEST).await.unwrap();
            assert!(read_until_closed(stream).await.ends_with("ok"));
        }
    }

    #[tokio::test]
    async fn an_evicted_connection_finishes_its_request() {
        let has_started = Arc::new(Notify::new());
        let handler_has_started = has_started.clone();
        let respond_slowly = async move || {
            handler_has_started.notify_one();
            tokio::time::sleep(Duration::from_millis(200)).await;
            "ok"
        };
        let address = start_server(Router::new().route("/", get(respond_slowly)), 1).await;
        let mut evicted_stream = TcpStream::connect(address).await.unwrap();
        evicted_stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        has_started.notified().await;
        let _new_stream = TcpStream::connect(address).await.unwrap();
        assert!(read_until_closed(&mut evicted_stream).await.ends_with("ok"));
    }
}
