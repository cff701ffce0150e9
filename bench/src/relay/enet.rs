//! ENet, unencrypted, with unreliable packets on one channel.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;

use arrayvec::ArrayVec;
use framelog_protocol::DatagramQueue;
use rusty_enet::{Event, Host, HostSettings, MTU_MAX, Packet, PacketReceived, PeerID, Socket};

use super::{Endpoint, MessageHandler};

/// Lets ENet share the batched system calls, where its own socket makes one call per datagram.
#[derive(Default)]
struct QueueSocket {
    input: VecDeque<(SocketAddr, ArrayVec<u8, 128>)>,
    output: DatagramQueue,
}

impl Socket for QueueSocket {
    type Address = SocketAddr;
    type Error = Infallible;

    fn send(&mut self, address: SocketAddr, buffer: &[u8]) -> Result<usize, Infallible> {
        self.output.push(address, buffer);
        Ok(buffer.len())
    }

    fn receive(&mut self, buffer: &mut [u8; MTU_MAX]) -> Result<Option<(SocketAddr, PacketReceived)>, Infallible> {
        Ok(self.input.pop_front().map(|(source, datagram)| {
            buffer[..datagram.len()].copy_from_slice(&datagram);
            (source, PacketReceived::Complete(datagram.len()))
        }))
    }
}

pub struct EnetEndpoint {
    host: Host<QueueSocket>,
    is_client: bool,
}

impl EnetEndpoint {
    pub fn create_server(peer_limit: usize) -> Self {
        let settings = HostSettings { peer_limit, channel_limit: 1, ..HostSettings::default() };
        Self { host: Host::new(QueueSocket::default(), settings).expect("the settings are valid"), is_client: false }
    }

    pub fn create_client(server_address: SocketAddr) -> Self {
        let mut endpoint = Self { is_client: true, ..Self::create_server(1) };
        endpoint.host.connect(server_address, 1, 0).expect("a new host has a free peer");
        endpoint
    }

    fn move_output(&mut self, output: &mut DatagramQueue) {
        let queue = &mut self.host.socket_mut().output;
        if output.is_empty() {
            return std::mem::swap(output, queue);
        }
        queue.iter().for_each(|(destination, datagram)| output.push(destination, datagram));
        queue.clear();
    }

    /// Each `service` call walks all peers, so the events that it has queued are taken with `check_events`.
    fn service_host(&mut self, handle_message: MessageHandler) {
        loop {
            let mut handle_event = |event: Event<QueueSocket>| match event {
                Event::Receive { peer, packet, .. } => handle_message(peer.id().0 as u64, packet.data()),
                // Without this, ENet drops unreliable packets whenever the round trip rises.
                Event::Connect { peer, .. } => peer.set_throttle(5000, 2, 0),
                Event::Disconnect { .. } => {}
            };
            let Ok(event) = self.host.service();
            event.map(&mut handle_event);
            while self.host.check_events().map(&mut handle_event).is_some() {}
            if self.host.socket().input.is_empty() {
                return;
            }
        }
    }
}

impl Endpoint for EnetEndpoint {
    fn handle_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        output: &mut DatagramQueue,
        handle_message: MessageHandler,
    ) {
        self.host.socket_mut().input.extend(ArrayVec::try_from(&*datagram).map(|datagram| (source, datagram)));
        if self.is_client {
            self.advance(handle_message, output);
        }
    }

    fn advance(&mut self, handle_message: MessageHandler, output: &mut DatagramQueue) {
        self.service_host(handle_message);
        self.move_output(output);
    }

    fn send_message(&mut self, connection: u64, message: &[u8], _: &mut DatagramQueue) {
        _ = self.host.peer_mut(PeerID(connection as usize)).send(0, &Packet::unreliable(message));
    }

    fn flush(&mut self, output: &mut DatagramQueue) {
        self.host.flush();
        self.move_output(output);
    }
}
