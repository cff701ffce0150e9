//! renet over netcode, encrypted, with one unreliable channel.
//!
//! A connection's packets are collected only when it has a message, so once per frame. renet then adds a datagram of
//! acknowledgements, which an unreliable channel does not need. The tuned variant discards it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use framelog_protocol::DatagramQueue;
use renet::{ChannelConfig, ConnectionConfig, RenetClient, RenetServer, SendType};
use renetcode::{
    ClientAuthentication, ConnectToken, NetcodeClient, NetcodeServer, ServerAuthentication, ServerConfig, ServerResult,
};

use super::{Endpoint, MessageHandler};

const PRIVATE_KEY: [u8; 32] = [7; 32];
const CHANNEL: u8 = 0;
/// Timers walk all connections, so they run at a low rate.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

fn build_connection_config() -> ConnectionConfig {
    let channels =
        vec![ChannelConfig { channel_id: CHANNEL, max_memory_usage_bytes: 1 << 16, send_type: SendType::Unreliable }];
    ConnectionConfig {
        available_bytes_per_tick: 1200,
        server_channels_config: channels.clone(),
        client_channels_config: channels,
    }
}

/// The packet with the message is the first.
fn select_packets(packets: Vec<Vec<u8>>, is_tuned: bool) -> impl Iterator<Item = Vec<u8>> {
    packets.into_iter().take(if is_tuned { 1 } else { usize::MAX })
}

/// Returns the time since the last update, if the next one is due.
fn poll_update(last_update: &mut Instant) -> Option<Duration> {
    Some(last_update.elapsed())
        .filter(|elapsed| *elapsed >= UPDATE_INTERVAL)
        .inspect(|elapsed| *last_update += *elapsed)
}

pub struct RenetServerEndpoint {
    netcode: NetcodeServer,
    renet: RenetServer,
    last_update: Instant,
    is_tuned: bool,
}

impl RenetServerEndpoint {
    pub fn new(address: SocketAddr, max_clients: usize, is_tuned: bool) -> Self {
        let authentication = ServerAuthentication::Secure { private_key: PRIVATE_KEY };
        let config = ServerConfig {
            current_time: Duration::ZERO,
            max_clients,
            protocol_id: 0,
            public_addresses: vec![address],
            authentication,
        };
        Self {
            netcode: NetcodeServer::new(config),
            renet: RenetServer::new(build_connection_config()),
            last_update: Instant::now(),
            is_tuned,
        }
    }
}

fn handle_result(
    result: ServerResult,
    renet: &mut RenetServer,
    output: &mut DatagramQueue,
    handle_message: MessageHandler,
) {
    match result {
        ServerResult::Payload { client_id, payload } => {
            _ = renet.process_packet_from(payload, client_id);
            while let Some(message) = renet.receive_message(client_id, CHANNEL) {
                handle_message(client_id, &message);
            }
        }
        ServerResult::PacketToSend { addr, payload } => output.push(addr, payload),
        ServerResult::ClientConnected { client_id, addr, payload, .. } => {
            renet.add_connection(client_id);
            output.push(addr, payload);
        }
        ServerResult::ClientDisconnected { client_id, .. } => renet.remove_connection(client_id),
        ServerResult::None => {}
    }
}

impl Endpoint for RenetServerEndpoint {
    fn handle_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        output: &mut DatagramQueue,
        handle_message: MessageHandler,
    ) {
        handle_result(self.netcode.process_packet(source, datagram), &mut self.renet, output, handle_message);
    }

    fn advance(&mut self, handle_message: MessageHandler, output: &mut DatagramQueue) {
        let Some(elapsed) = poll_update(&mut self.last_update) else { return };
        self.netcode.update(elapsed);
        self.renet.update(elapsed);
        for client_id in self.netcode.clients_id() {
            handle_result(self.netcode.update_client(client_id), &mut self.renet, output, handle_message);
        }
    }

    fn send_message(&mut self, client_id: u64, message: &[u8], output: &mut DatagramQueue) {
        self.renet.send_message(client_id, CHANNEL, Bytes::copy_from_slice(message));
        for packet in select_packets(self.renet.get_packets_to_send(client_id).unwrap_or_default(), self.is_tuned) {
            _ = self
                .netcode
                .generate_payload_packet(client_id, &packet)
                .map(|(address, datagram)| output.push(address, datagram));
        }
    }
}

pub struct RenetClientEndpoint {
    netcode: NetcodeClient,
    renet: RenetClient,
    last_update: Instant,
    is_tuned: bool,
}

impl RenetClientEndpoint {
    pub fn new(server_address: SocketAddr, client_id: u64, is_tuned: bool) -> Self {
        let token =
            ConnectToken::generate(Duration::ZERO, 0, 3600, client_id, 15, vec![server_address], None, &PRIVATE_KEY);
        let authentication = ClientAuthentication::Secure { connect_token: token.expect("the token has one address") };
        let netcode = NetcodeClient::new(Duration::ZERO, authentication).expect("the token is valid");
        Self { netcode, renet: RenetClient::new(build_connection_config()), last_update: Instant::now(), is_tuned }
    }
}

impl Endpoint for RenetClientEndpoint {
    fn handle_datagram(
        &mut self,
        _: SocketAddr,
        datagram: &mut [u8],
        _: &mut DatagramQueue,
        handle_message: MessageHandler,
    ) {
        let Some(packet) = self.netcode.process_packet(datagram) else { return };
        self.renet.process_packet(packet);
        while let Some(message) = self.renet.receive_message(CHANNEL) {
            handle_message(0, &message);
        }
    }

    fn advance(&mut self, _: MessageHandler, output: &mut DatagramQueue) {
        let Some(elapsed) = poll_update(&mut self.last_update) else { return };
        self.renet.update(elapsed);
        if let Some((datagram, address)) = self.netcode.update(elapsed) {
            output.push(address, datagram);
        }
    }

    fn send_message(&mut self, _: u64, message: &[u8], output: &mut DatagramQueue) {
        if self.netcode.is_connected() {
            self.renet.set_connected();
            self.renet.send_message(CHANNEL, Bytes::copy_from_slice(message));
            for packet in select_packets(self.renet.get_packets_to_send(), self.is_tuned) {
                _ = self
                    .netcode
                    .generate_payload_packet(&packet)
                    .map(|(address, datagram)| output.push(address, datagram));
            }
        }
    }
}
