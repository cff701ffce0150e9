//! One WebSocket over TLS to a server's gateway. A short-lived thread runs the handshakes, and the rest does not block.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use framelog_protocol::MAX_DATAGRAM_BYTES;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, ring, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, SignatureScheme, StreamOwned};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Error, Message};

use super::socket::MAX_RECEIVE_COUNT;

/// TCP repeats a SYN after 1 s and then after 2 s more. A new attempt is sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway gives all handshakes no longer.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BUFFER_BYTES: usize = 16 * 1024;
/// Datagrams are dropped behind this many unsent bytes, which admit a burst of 52 snapshot chunks beside the inputs.
const MAX_UNSENT_BYTES: usize = 80 * MAX_DATAGRAM_BYTES;

/// Accepts any certificate. TLS only passes firewalls here: each datagram is encrypted and authenticated end to end,
/// and is as safe with any gateway as with any router of UDP. See `journal/browsers/native-websocket.md`.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

fn start_tls(server_name: ServerName<'static>) -> Result<ClientConnection, rustls::Error> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the payload has its own symmetric key")]
    let provider = ring::default_provider();
    let verifier = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(Arc::new(provider)).with_safe_default_protocol_versions()?;
    let config = builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth();
    ClientConnection::new(Arc::new(config), server_name)
}

/// Has no vectored write, which on a closed connection raises SIGPIPE and would end a game that is written in C.
#[derive(Debug)]
struct UnvectoredStream {
    stream: TcpStream,
    /// Blocking reads fail from this time on. `None` once the stream does not block.
    deadline: Option<Instant>,
}

impl Read for UnvectoredStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(deadline) = self.deadline {
            // A timeout of zero is an error.
            self.stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        }
        self.stream.read(buffer)
    }
}

impl Write for UnvectoredStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

/// Where a WebSocket goes.
#[derive(Debug)]
pub(super) struct Endpoint {
    pub gateway_address: SocketAddr,
    /// The server's UDP port.
    pub client_port: u16,
    /// The name that TLS and HTTP state, which some firewalls require.
    pub host_name: Option<String>,
}

/// Handshakes in progress. Once this is dropped, a TCP connection that opens is closed before it costs the gateway a key exchange.
#[derive(Debug)]
pub(super) struct Handshake {
    thread: Option<JoinHandle<Option<WebSocket>>>,
    _liveness: Arc<()>,
}

impl Handshake {
    pub fn start(endpoint: Endpoint) -> Self {
        let liveness = Arc::new(());
        let owner = Arc::downgrade(&liveness);
        let thread = Builder::new().name("framelog-tls".into()).spawn(move || WebSocket::connect(endpoint, &owner));
        Self { thread: thread.ok(), _liveness: liveness }
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Returns `None` if a handshake has failed. It blocks unless `is_finished`.
    pub fn finish(self) -> Option<WebSocket> {
        self.thread?.join().ok()?
    }
}

#[derive(Debug)]
pub(super) struct WebSocket(tungstenite::WebSocket<StreamOwned<ClientConnection, UnvectoredStream>>);

fn is_fatal(error: &Error) -> bool {
    match error {
        Error::Io(error) => !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted),
        Error::WriteBufferFull(_) => false,
        _ => true,
    }
}

impl WebSocket {
    fn connect(Endpoint { gateway_address, client_port, host_name }: Endpoint, owner: &Weak<()>) -> Option<Self> {
        let stream = TcpStream::connect_timeout(&gateway_address, CONNECT_TIMEOUT).ok()?;
        owner.upgrade()?;
        stream.set_nodelay(true).ok()?;
        let stream = UnvectoredStream { stream, deadline: Some(Instant::now() + HANDSHAKE_TIMEOUT) };
        let authority =
            host_name.as_ref().map_or(gateway_address.to_string(), |name| format!("{name}:{}", gateway_address.port()));
        let server_name = host_name.and_then(|name| name.try_into().ok()).unwrap_or(gateway_address.ip().into());
        let stream = StreamOwned::new(start_tls(server_name).ok()?, stream);
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(MAX_UNSENT_BYTES)
            .max_frame_size(Some(MAX_DATAGRAM_BYTES))
            .max_message_size(Some(MAX_DATAGRAM_BYTES));
        let url = format!("wss://{authority}/v1/datagrams/{client_port}");
        let (mut socket, _) = tungstenite::client::client_with_config(url, stream, Some(config)).ok()?;
        socket.get_ref().sock.stream.set_nonblocking(true).ok()?;
        socket.get_mut().sock.deadline = None;
        Some(Self(socket))
    }

    /// Queues or drops `datagram`. Returns whether the connection is still open.
    pub fn send_datagram(&mut self, datagram: &[u8]) -> bool {
        !self.0.send(Message::binary(datagram.to_vec())).is_err_and(|error| is_fatal(&error))
    }

    /// Passes the received datagrams to `handle_datagram`, and sends queued ones. Returns whether the connection is still open.
    pub fn receive_datagrams(&mut self, mut handle_datagram: impl FnMut(&mut [u8])) -> bool {
        for _ in 0..MAX_RECEIVE_COUNT {
            match self.0.read() {
                Ok(Message::Binary(datagram)) => handle_datagram(&mut Vec::from(datagram)),
                Ok(_) => {}
                Err(error) if is_fatal(&error) => return false,
                Err(_) => break,
            }
        }
        !self.0.flush().is_err_and(|error| is_fatal(&error))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn handshake_with_a_peer_that_sends_single_bytes_times_out() {
        const BYTE_INTERVAL: Duration = Duration::from_millis(100);
        const MAX_BYTE_COUNT: usize = 200;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = Endpoint { gateway_address: listener.local_addr().unwrap(), client_port: 7700, host_name: None };
        let handshake = Handshake::start(endpoint);
        let (mut stream, _) = listener.accept().unwrap();
        // The header of a TLS handshake record of 4,096 bytes.
        stream.write_all(&[22, 3, 3, 16, 0]).unwrap();
        let has_finished = (0..MAX_BYTE_COUNT).any(|_| {
            std::thread::sleep(BYTE_INTERVAL);
            _ = stream.write(&[0]);
            handshake.is_finished()
        });
        assert!(has_finished, "the handshake outlasts {MAX_BYTE_COUNT} bytes at intervals of {BYTE_INTERVAL:?}");
        assert!(handshake.finish().is_none());
    }
}
