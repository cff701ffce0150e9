//! A gateway in front of a UDP echo socket that stands for the server's client port.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use framelog_gateway::{CertificateFiles, Gateway, GatewayConfig, StatelessResetKey};
use framelog_protocol::{GatewayHeader, MAX_DATAGRAM_BYTES, ServerId};
use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, RootCertStore};
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};
use wtransport::proto::session::SessionRequest;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Connection, Endpoint, Identity, quinn};

const ADVERTISED_PORT: u16 = 7700;

async fn build_config() -> GatewayConfig {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let routes = vec![(ADVERTISED_PORT, socket.local_addr().unwrap())];
    tokio::spawn(async move {
        let mut buffer = [0; 2 * MAX_DATAGRAM_BYTES];
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await {
            let datagram = &mut buffer[..byte_count];
            let header_bytes = GatewayHeader::split(datagram).map_or(0, |(_, payload)| byte_count - payload.len());
            socket.send_to(&datagram[header_bytes..], source).await.unwrap();
        }
    });
    let listen_address = "127.0.0.1:0".parse().unwrap();
    GatewayConfig {
        advertised_ports: framelog_protocol::GatewayPorts { port: 443, first_client_port: 7700, stride: 0 },
        listen_address,
        certificate_files: None,
        routes,
        thread_count: 1,
        max_connection_count: 8,
        stateless_reset_key: StatelessResetKey::derive(&["secret"], ServerId(1)),
    }
}

/// Returns the socket and the certificate hash.
async fn open_web_socket(address: SocketAddr, port: u16) -> Result<(WebSocketStream<TcpStream>, String), Box<Error>> {
    let stream = TcpStream::connect(address).await.unwrap();
    let (mut socket, _) = client_async(format!("ws://{address}/v1/datagrams/{port}"), stream).await?;
    let hash = socket.next().await.unwrap()?.into_text()?.to_string();
    Ok((socket, hash))
}

async fn build_client_config(address: SocketAddr) -> anyhow::Result<ClientConfig> {
    let (_, hash) = open_web_socket(address, ADVERTISED_PORT).await?;
    let digest = Sha256Digest::new(hex::decode(hash)?.try_into().unwrap());
    let builder = ClientConfig::builder().with_bind_address("127.0.0.1:0".parse()?);
    Ok(builder.with_server_certificate_hashes([digest]).build())
}

async fn open_web_transport(address: SocketAddr, port: u16) -> anyhow::Result<Connection> {
    let endpoint = Endpoint::client(build_client_config(address).await?)?;
    Ok(endpoint.connect(format!("https://{address}/v1/datagrams/{port}")).await?)
}

/// The faults of a UDP proxy between one QUIC client and a gateway.
struct ProxyState {
    gateway_address: SocketAddr,
    drops_upstream: bool,
    drops_every_third_downstream: bool,
}

async fn open_web_transport_through_proxy(gateway_address: SocketAddr) -> (Connection, Arc<Mutex<ProxyState>>) {
    let state = ProxyState { gateway_address, drops_upstream: false, drops_every_third_downstream: false };
    let (state, socket) = (Arc::new(Mutex::new(state)), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let (proxy_address, shared_state) = (socket.local_addr().unwrap(), state.clone());
    tokio::spawn(async move {
        let (mut buffer, mut client_address, mut downstream_count) = ([0; 2048], None, 0_u32);
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await {
            let (state, client_address) = (shared_state.lock().unwrap(), *client_address.get_or_insert(source));
            if source != client_address {
                downstream_count += 1;
                if !(state.drops_every_third_downstream && downstream_count.is_multiple_of(3)) {
                    _ = socket.try_send_to(&buffer[..byte_count], client_address);
                }
            } else if !state.drops_upstream {
                _ = socket.try_send_to(&buffer[..byte_count], state.gateway_address);
            }
        }
    });
    let endpoint = Endpoint::client(build_client_config(gateway_address).await.unwrap()).unwrap();
    (endpoint.connect(format!("https://{proxy_address}/v1/datagrams/{ADVERTISED_PORT}")).await.unwrap(), state)
}

/// Returns a gateway and the socket that stands for its server, which does not echo.
async fn start_gateway_without_echo() -> (Gateway, UdpSocket) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let routes = vec![(ADVERTISED_PORT, socket.local_addr().unwrap())];
    (Gateway::start(GatewayConfig { routes, ..build_config().await }).await.unwrap(), socket)
}

#[tokio::test]
async fn web_socket_carries_datagrams_up_to_the_size_limit() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let (mut socket, _) = open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    for byte_count in [1, MAX_DATAGRAM_BYTES] {
        socket.send(Message::binary(vec![7; byte_count])).await.unwrap();
        assert_eq!(socket.next().await.unwrap().unwrap().into_data(), vec![7; byte_count]);
    }
    socket.send(Message::binary(vec![7; MAX_DATAGRAM_BYTES + 1])).await.unwrap();
    assert!(!matches!(socket.next().await, Some(Ok(Message::Binary(_)))));
}

#[tokio::test]
async fn web_transport_carries_datagrams_and_streams() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let connection = open_web_transport(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    connection.send_datagram(b"small").unwrap();
    assert_eq!(&*connection.receive_datagram().await.unwrap(), b"small");

    for byte_count in [MAX_DATAGRAM_BYTES + 1, MAX_DATAGRAM_BYTES] {
        connection.open_uni().await.unwrap().await.unwrap().write_all(&vec![7; byte_count]).await.unwrap();
    }
    // Which of the two carries the echo depends on how far path MTU discovery has got.
    let mut echo = Vec::new();
    tokio::select! {
        datagram = connection.receive_datagram() => echo.extend_from_slice(&datagram.unwrap()),
        stream = connection.accept_uni() => drop(stream.unwrap().read_to_end(&mut echo).await.unwrap()),
    }
    assert_eq!(echo, [7; MAX_DATAGRAM_BYTES]);
}

#[tokio::test]
async fn port_that_is_not_advertised_is_refused() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let other_socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (address, other_port) = (gateway.get_local_address(), other_socket.local_addr().unwrap().port());
    let error = open_web_socket(address, other_port).await.unwrap_err();
    assert!(matches!(*error, Error::Http(ref response) if response.status() == 404), "{error}");
    assert!(open_web_transport(address, other_port).await.is_err());
}

#[tokio::test]
async fn head_request_is_answered_for_any_origin() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let mut stream = TcpStream::connect(gateway.get_local_address()).await.unwrap();
    stream.write_all(b"HEAD /v1/datagrams/7700 HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 204") && response.contains("Access-Control-Allow-Origin: *"), "{response}");
}

#[tokio::test]
async fn burst_is_limited() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let (mut socket, _) = open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    let start = Instant::now();
    for _ in 0..5000 {
        socket.feed(Message::binary(vec![1])).await.unwrap();
    }
    socket.flush().await.unwrap();
    socket.next().await.unwrap().unwrap();
    let (mut echo_count, mut elapsed) = (1, start.elapsed());
    while timeout(Duration::from_millis(300), socket.next()).await.is_ok_and(|message| message.is_some()) {
        (echo_count, elapsed) = (echo_count + 1, start.elapsed());
    }
    assert!(f64::from(echo_count) <= 102.0 + 400.0 * elapsed.as_secs_f64(), "{echo_count} in {elapsed:?}");
}

#[tokio::test]
async fn connection_without_a_reply_gives_up_its_permit() {
    let gateway = Gateway::start(GatewayConfig { max_connection_count: 1, ..build_config().await }).await.unwrap();
    let (mut socket, _) = open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    assert!(open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.is_err());
    assert!(!matches!(socket.next().await, Some(Ok(Message::Binary(_)))));
    open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
}

#[test]
fn a_chain_expires_with_its_earliest_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_path, private_key_path] = ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let now = wtransport::tls::self_signed::time::OffsetDateTime::now_utc();
    let create_identity = |day_count| {
        Identity::self_signed_builder()
            .subject_alt_names(["localhost"])
            .not_before(now)
            .validity_days(day_count)
            .build()
    };
    for day_counts in [[90, 1], [1, 90]] {
        let identities = day_counts.map(|day_count| create_identity(day_count).unwrap());
        let chain = identities.each_ref().map(|identity| identity.certificate_chain().as_slice()[0].to_pem());
        std::fs::write(&certificate_path, chain.concat()).unwrap();
        std::fs::write(&private_key_path, identities[0].private_key().to_secret_pem()).unwrap();
        let files =
            CertificateFiles { certificate_path: certificate_path.clone(), private_key_path: private_key_path.clone() };
        let expiry_unix_s = framelog_gateway::LoadedCertificate::read(&files).unwrap().expiry_unix_s;
        assert_eq!(expiry_unix_s, now.unix_timestamp() + 86_400, "{day_counts:?}");
    }
}

#[tokio::test]
async fn certificate_files_enable_tls_for_web_socket() {
    let directory = tempfile::tempdir().unwrap();
    let files = CertificateFiles {
        certificate_path: directory.path().join("certificate.pem"),
        private_key_path: directory.path().join("key.pem"),
    };
    let config = GatewayConfig { certificate_files: Some(files.clone()), ..build_config().await };
    let [identity, other_identity] = [(); 2].map(|()| Identity::self_signed(["localhost"]).unwrap());
    let certificate = &identity.certificate_chain().as_slice()[0];
    std::fs::write(&files.certificate_path, format!("\u{feff}{}", certificate.to_pem())).unwrap();
    assert!(Gateway::start(config.clone()).await.unwrap_err().to_string().contains("key.pem"));
    std::fs::write(&files.private_key_path, other_identity.private_key().to_secret_pem()).unwrap();
    assert!(Gateway::start(config.clone()).await.unwrap_err().to_string().contains("cannot use"));
    std::fs::write(&files.private_key_path, identity.private_key().to_secret_pem()).unwrap();
    let gateway = Gateway::start(config).await.unwrap();
    let now_s = wtransport::tls::self_signed::time::OffsetDateTime::now_utc().unix_timestamp();
    let remaining_days = (framelog_gateway::get_certificate_expiry_unix_s() - now_s) / 86_400;
    assert!((13..=14).contains(&remaining_days), "{remaining_days}");

    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().to_vec().into()).unwrap();
    #[allow(deprecated, reason = "it selects the provider that the gateway uses")]
    let tls_config = rustls::ClientConfig::builder().with_root_certificates(roots);
    let connector = TlsConnector::from(Arc::new(tls_config.with_no_client_auth()));
    let stream = TcpStream::connect(gateway.get_local_address()).await.unwrap();
    let stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
    let (mut socket, _) = client_async(format!("ws://localhost/v1/datagrams/{ADVERTISED_PORT}"), stream).await.unwrap();
    assert_eq!(socket.next().await.unwrap().unwrap(), Message::text(""));
    socket.send(Message::binary(vec![3])).await.unwrap();
    assert_eq!(socket.next().await.unwrap().unwrap(), Message::binary(vec![3]));
}

#[tokio::test]
async fn gateway_threads_have_the_idle_policy_and_the_caller_does_not() {
    const POLICY_FIELD_INDEX: usize = 40;
    let has_idle_policy = |stat: &str| stat.split(' ').nth(POLICY_FIELD_INDEX) == Some(&libc::SCHED_IDLE.to_string());
    let _gateway = Gateway::start(build_config().await).await.unwrap();
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    let mut stats = tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("stat")).ok());
    assert!(stats.any(|stat| stat.contains("(gateway)") && has_idle_policy(&stat)));
    assert!(!has_idle_policy(&std::fs::read_to_string("/proc/thread-self/stat").unwrap()));
}

#[tokio::test]
async fn quic_connection_that_stalls_in_http3_is_closed() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let address = gateway.get_local_address();
    let stall_connection = async |server_stream_count: u32| {
        let mut transport = quinn::TransportConfig::default();
        transport.max_concurrent_uni_streams(server_stream_count.into());
        let mut config = build_client_config(address).await.unwrap().quic_config().clone();
        config.transport_config(Arc::new(transport));
        let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
        let connection = endpoint.connect_with(config, address, "localhost").unwrap().await.unwrap();
        let mut stream = connection.open_uni().await.unwrap();
        // The first byte of a two-byte stream type.
        stream.write_all(&[0x40]).await.unwrap();
        timeout(Duration::from_secs(20), connection.closed()).await.expect("the connection is still open");
    };
    tokio::join!(stall_connection(0), stall_connection(8));
}

#[tokio::test]
async fn late_request_does_not_extend_the_time_without_a_token() {
    const REQUEST_DELAY: Duration = Duration::from_secs(4);
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let address = gateway.get_local_address();
    let url = format!("://{address}/v1/datagrams/{ADVERTISED_PORT}");
    let hold_web_socket = async {
        let stream = TcpStream::connect(address).await.unwrap();
        sleep(REQUEST_DELAY).await;
        let Ok((mut socket, _)) = client_async(format!("ws{url}"), stream).await else { return };
        while let Some(Ok(_)) = socket.next().await {}
    };
    let config = build_client_config(address).await.unwrap().quic_config().clone();
    let endpoint = quinn::Endpoint::client("127.0.0.1:0".parse().unwrap()).unwrap();
    let connection = endpoint.connect_with(config, address, "localhost").unwrap().await.unwrap();
    let hold_web_transport = async {
        let (mut stream, _response_stream) = connection.open_bi().await.unwrap();
        let mut bytes = Vec::new();
        SessionRequest::new(format!("https{url}")).unwrap().headers().generate_frame().write(&mut bytes).unwrap();
        sleep(REQUEST_DELAY).await;
        _ = stream.write_all(&bytes).await;
        connection.closed().await;
    };
    let limit = REQUEST_DELAY + Duration::from_millis(4500);
    let results = tokio::join!(timeout(limit, hold_web_socket), timeout(limit, hold_web_transport));
    assert_eq!(results, (Ok(()), Ok(())));
}

#[tokio::test]
async fn head_request_carries_a_datagram_to_an_advertised_port() {
    let (gateway, server_socket) = start_gateway_without_echo().await;
    for target in ["7701?datagram=01", "7700?datagram=xy", "7700", "7700?datagram=02ff"] {
        let mut stream = TcpStream::connect(gateway.get_local_address()).await.unwrap();
        let request = format!("HEAD /v1/datagrams/{target} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 204"), "{target}: {response}");
    }
    let mut buffer = [0; 8];
    let byte_count = timeout(Duration::from_secs(10), server_socket.recv(&mut buffer)).await.unwrap().unwrap();
    assert_eq!(buffer[..byte_count], GatewayHeader::Probe.encode(&[2, 255]));
}

#[tokio::test]
async fn a_new_connection_reports_the_time_until_its_first_datagram() {
    let (gateway, server_socket) = start_gateway_without_echo().await;
    let start = Instant::now();
    let (mut socket, _) = open_web_socket(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    let mut send_after_ms = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        socket.send(Message::binary(vec![1, 2, 3])).await.unwrap();
        let mut buffer = [0; 16];
        let byte_count = server_socket.recv(&mut buffer).await.unwrap();
        assert!(buffer[..byte_count].ends_with(&[1, 2, 3]));
        GatewayHeader::split(&mut buffer[..byte_count]).map(|(header, _)| header)
    };
    let header = send_after_ms(200).await;
    let Some(GatewayHeader::NewConnection { round_trip_ms }) = header else { panic!("the header is {header:?}") };
    assert!((200..=start.elapsed().as_millis()).contains(&round_trip_ms.into()), "{round_trip_ms} ms");
    assert_eq!([send_after_ms(100).await, send_after_ms(2800).await], [header, None]);
}

#[tokio::test]
async fn stop_closes_web_transport_sessions() {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let connection = open_web_transport(gateway.get_local_address(), ADVERTISED_PORT).await.unwrap();
    drop(gateway);
    timeout(Duration::from_secs(10), connection.closed()).await.expect("the session is still open");
}

#[tokio::test]
async fn restarted_gateway_resets_the_sessions_of_its_previous_process() {
    assert_restart_resets_session(&["secret"]).await;
}

#[tokio::test]
async fn restarted_gateway_resets_sessions_after_a_rotation_of_the_secret() {
    assert_restart_resets_session(&["new secret", "secret"]).await;
}

async fn assert_restart_resets_session(secrets: &[&str]) {
    let gateway = Gateway::start(build_config().await).await.unwrap();
    let (connection, proxy) = open_web_transport_through_proxy(gateway.get_local_address()).await;
    connection.send_datagram(b"token").unwrap();
    connection.receive_datagram().await.unwrap();
    let replace_gateway = async |server_id, duration| {
        let stateless_reset_key = StatelessResetKey::derive(secrets, ServerId(server_id));
        let gateway = Gateway::start(GatewayConfig { stateless_reset_key, ..build_config().await }).await.unwrap();
        proxy.lock().unwrap().gateway_address = gateway.get_local_address();
        connection.send_datagram([0; 32]).unwrap();
        timeout(duration, connection.quic_connection().closed()).await.ok()
    };
    assert_eq!(replace_gateway(2, Duration::from_millis(200)).await, None);
    assert_eq!(replace_gateway(1, Duration::from_secs(10)).await, Some(quinn::ConnectionError::Reset));
}

#[tokio::test]
async fn loss_does_not_make_the_gateway_queue_datagrams() {
    let (gateway, server_socket) = start_gateway_without_echo().await;
    let (connection, proxy) = open_web_transport_through_proxy(gateway.get_local_address()).await;
    connection.send_datagram(b"token").unwrap();
    server_socket.connect(server_socket.peek_sender().await.unwrap()).await.unwrap();
    proxy.lock().unwrap().drops_every_third_downstream = true;
    for _ in 0..100 {
        server_socket.send(&[7; 1000]).await.unwrap();
        sleep(Duration::from_millis(2)).await;
    }
    // A long round trip: no acknowledgement arrives while the next 40 kB are sent.
    *proxy.lock().unwrap() = ProxyState {
        gateway_address: gateway.get_local_address(),
        drops_upstream: true,
        drops_every_third_downstream: false,
    };
    let receive_burst = async {
        for _ in 0..40 {
            server_socket.send(&[8; 1000]).await.unwrap();
            while connection.receive_datagram().await.unwrap()[0] != 8 {}
        }
    };
    timeout(Duration::from_secs(10), receive_burst).await.expect("the gateway waits for acknowledgements");
}
