//! The API's TCP connections. They share the process's file descriptors with the WALs and the replays, so a caller
//! that leaks connections must not be able to exhaust them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

/// With the evicted ones, half of the usual limit of 1,024 open files. The other half suffices for 64 threads.
pub(crate) const MAX_CONNECTION_COUNT: usize = 512 - MAX_EVICTED_COUNT;
/// How many evicted connections may finish their requests, and for how long. An idle one closes at once.
const MAX_EVICTED_COUNT: usize = 64;
const EVICTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves `router` on up to `max_connection_count` connections. Each further one evicts the oldest, and never waits
/// for another connection's caller.
pub(crate) async fn serve_connections(
    mut listener: TcpListener,
    router: Router,
    get_tls_acceptor: impl Fn() -> Option<TlsAcceptor>,
    max_connection_count: usize,
) -> Infallible {
    // Oldest first. Dropping a sender evicts its connection.
    let mut connections: VecDeque<(JoinHandle<()>, oneshot::Sender<Infallible>)> = VecDeque::new();
    let mut evicted_tasks: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        let (stream, address) = Listener::accept(&mut listener).await;
        connections.retain(|(task, _)| !task.is_finished());
        evicted_tasks.retain(|task| !task.is_finished());
        if connections.len() == max_connection_count {
            evicted_tasks.extend(connections.pop_front().map(|(task, _)| task));
        }
        if evicted_tasks.len() > MAX_EVICTED_COUNT
            && let Some(task) = evicted_tasks.pop_front()
        {
            task.abort();
        }
        let (eviction_sender, eviction) = oneshot::channel();
        connections.push_back((
            tokio::spawn(accept_connection(stream, address, router.clone(), get_tls_acceptor(), eviction)),
            eviction_sender,
        ));
        // The evicted and the aborted connection close their sockets before the next one is accepted.
        tokio::task::yield_now().await;
    }
}

/// An error ends only this connection, and its caller sees it.
async fn accept_connection(
    stream: TcpStream,
    address: SocketAddr,
    router: Router,
    tls_acceptor: Option<TlsAcceptor>,
    mut eviction: oneshot::Receiver<Infallible>,
) {
    _ = stream.set_nodelay(true);
    let Some(acceptor) = tls_acceptor else { return serve_connection(stream, address, router, eviction).await };
    let handshake = tokio::select! {
        handshake = acceptor.accept(stream) => handshake,
        _ = &mut eviction => return,
    };
    match handshake {
        Ok(stream) => serve_connection(stream, address, router, eviction).await,
        Err(error) => tracing::debug!(caller = %address, %error, "a TLS handshake has failed"),
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    address: SocketAddr,
    router: Router,
    eviction: oneshot::Receiver<Infallible>,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(address);
        router.call(request)
    });
    // A caller may close its sending side after the request. That also keeps a disconnect from cancelling a handler.
    let mut connection = pin!(http1::Builder::new().half_close(true).serve_connection(TokioIo::new(stream), service));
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
    use std::sync::Arc;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Notify;

    use super::*;

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n";

    async fn start_server(router: Router, max_connection_count: usize) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_connections(listener, router, || None, max_connection_count));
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
    async fn a_caller_that_closes_its_sending_side_gets_its_response() {
        let respond_slowly = async || tokio::time::sleep(Duration::from_millis(50)).await;
        let address = start_server(Router::new().route("/", get(respond_slowly)), 1).await;
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(REQUEST).await.unwrap();
        stream.shutdown().await.unwrap();
        assert!(read_until_closed(&mut stream).await.starts_with("HTTP/1.1 200"));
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
