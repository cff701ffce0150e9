//! Plays one session for each token on standard input, to measure what browser players cost a server.
//!
//! Usage: `browser_load udp|websocket|webtransport DURATION_S < tokens`. Each server's gateway must be on the server's
//! IP address, without certificate files. `udp` is the control: the same players without the gateway.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use framelog_client::{MissedReason, Request, RequestSource, SeatInput, Session, SessionConfig};
use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES, Token};
use futures_util::{SinkExt, StreamExt, future::try_join_all};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::client_async;
use tokio_tungstenite::tungstenite::Message;
use wtransport::tls::Sha256Digest;
use wtransport::{ClientConfig, Endpoint};

/// Samples of the first seconds, with their handshakes, are not reported.
const WARMUP_US: u64 = 3_000_000;

#[derive(Clone, Copy)]
enum Protocol {
    Udp,
    WebSocket,
    WebTransport,
}

#[derive(Default)]
struct Samples {
    round_trips_us: Vec<u64>,
    confirmed_input_count: usize,
    late_input_count: usize,
}

/// Carries one session's datagrams to and from `server` until the session ends.
async fn run_connection(
    protocol: Protocol,
    server: SocketAddr,
    gateway_port: Option<u16>,
    mut upstream: UnboundedReceiver<Vec<u8>>,
    downstream: UnboundedSender<(SocketAddr, Vec<u8>)>,
) -> Result<()> {
    if let Protocol::Udp = protocol {
        let (socket, mut buffer) = (UdpSocket::bind((server.ip(), 0)).await?, [0; MAX_DATAGRAM_BYTES]);
        loop {
            tokio::select! {
                datagram = upstream.recv() => { socket.send_to(&datagram.context("the session ended")?, server).await?; }
                byte_count = socket.recv(&mut buffer) => downstream.send((server, buffer[..byte_count?].to_vec()))?,
            }
        }
    }
    let gateway = SocketAddr::new(server.ip(), gateway_port.context("the token names no gateway")?);
    let location = format!("{gateway}/v1/datagrams/{}", server.port());
    let stream = TcpStream::connect(gateway).await?;
    stream.set_nodelay(true)?;
    let (mut socket, _) = client_async(format!("ws://{location}"), stream).await?;
    let certificate_hash = socket.next().await.context("the gateway closed")??.into_text()?;
    if let Protocol::WebSocket = protocol {
        loop {
            tokio::select! {
                datagram = upstream.recv() => socket.send(Message::binary(datagram.context("the session ended")?)).await?,
                message = socket.next() => downstream.send((server, message.context("the gateway closed")??.into_data().into()))?,
            }
        }
    }
    drop(socket);
    let digest = Sha256Digest::new(hex::decode(certificate_hash.as_str())?.as_slice().try_into()?);
    let config = ClientConfig::builder().with_bind_address((server.ip(), 0).into());
    let endpoint = Endpoint::client(config.with_server_certificate_hashes([digest]).build())?;
    let connection = endpoint.connect(format!("https://{location}")).await?;
    loop {
        tokio::select! {
            datagram = upstream.recv() => connection.send_datagram(datagram.context("the session ended")?)?,
            datagram = connection.receive_datagram() => downstream.send((server, datagram?.to_vec()))?,
        }
    }
}

async fn play_session(token: String, protocol: Protocol, duration: Duration) -> Result<Samples> {
    let (start, mut samples) = (Instant::now(), Samples::default());
    let get_now_us = || start.elapsed().as_micros() as u64;
    let mut session = Session::new(&token, SessionConfig::default(), rand::random(), 0)?;
    let gateway_ports = token.parse::<Token>()?.gateway_ports;
    let (downstream, mut received) = unbounded_channel::<(SocketAddr, Vec<u8>)>();
    let (mut connections, mut queue) = (HashMap::new(), DatagramQueue::default());
    let (seats, input_bytes) = (session.get_local_seats(), session.get_settings().input_bytes);
    while start.elapsed() < duration {
        tokio::select! {
            Some((source, mut datagram)) = received.recv() => {
                session.handle_datagram(get_now_us(), source, &mut datagram);
                continue;
            }
            () = sleep_until(start + Duration::from_micros(session.get_next_deadline_us()).min(duration)) => {}
        }
        let now_us = get_now_us();
        for seat in seats.iter() {
            session.add_local_input(seat, &vec![(now_us / 100_000) as u8; input_bytes])?;
        }
        session.advance(now_us);
        while let Some(request) = session.poll_request() {
            if let (Request::ConfirmFrame { inputs, .. }, WARMUP_US..) = (request, now_us) {
                let is_late = |seat: &usize| matches!(inputs.get_input(*seat), SeatInput::Missed(MissedReason::Late));
                samples.confirmed_input_count += seats.iter().count();
                samples.late_input_count += seats.iter().filter(is_late).count();
            }
        }
        if now_us >= WARMUP_US {
            samples.round_trips_us.extend(session.get_network_stats().rtt_us);
        }
        session.transmit(now_us, &mut queue);
        for (server, datagram) in queue.iter() {
            if connections.get(&server).is_none_or(UnboundedSender::is_closed) {
                let (sender, upstream) = unbounded_channel();
                let gateway_port = gateway_ports.and_then(|ports| ports.find_port(server.port()));
                tokio::spawn(run_connection(protocol, server, gateway_port, upstream, downstream.clone()));
                connections.insert(server, sender);
            }
            _ = connections[&server].send(datagram.to_vec());
        }
        queue.clear();
    }
    Ok(samples)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [protocol, duration_s] = arguments.as_slice() else {
        bail!("usage: browser_load udp|websocket|webtransport DURATION_S < tokens");
    };
    let protocol = match protocol.as_str() {
        "udp" => Protocol::Udp,
        "websocket" => Protocol::WebSocket,
        "webtransport" => Protocol::WebTransport,
        _ => bail!("the protocol must be udp, websocket or webtransport, but is {protocol:?}"),
    };
    let duration = Duration::from_secs(duration_s.parse().context("invalid DURATION_S")?);
    let tokens: Vec<String> = std::io::stdin().lines().collect::<Result<_, _>>()?;
    let tasks = tokens.into_iter().map(|token| tokio::spawn(play_session(token, protocol, duration)));
    let sessions: Vec<Samples> = try_join_all(tasks).await?.into_iter().collect::<Result<_>>()?;

    let mut round_trips_us: Vec<u64> = sessions.iter().flat_map(|samples| samples.round_trips_us.clone()).collect();
    round_trips_us.sort_unstable();
    let get_percentile_us =
        |percent: usize| round_trips_us.get(round_trips_us.len() * percent / 100).context("no server answered");
    println!(
        "players {}  confirmed_inputs {}  late_inputs {}  round_trip_p50_us {}  round_trip_p99_us {}",
        sessions.len(),
        sessions.iter().map(|samples| samples.confirmed_input_count).sum::<usize>(),
        sessions.iter().map(|samples| samples.late_input_count).sum::<usize>(),
        get_percentile_us(50)?,
        get_percentile_us(99)?,
    );
    Ok(())
}
