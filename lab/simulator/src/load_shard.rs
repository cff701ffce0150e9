//! One shard of the load generator, attached to the simulated network.

use std::net::{SocketAddr, SocketAddrV4};

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_population::{Population, PopulationIo, SocketId};
use framelog_protocol::prefetch;
use framelog_scenario::RandomStream;
use rustc_hash::FxHashMap;

use crate::address::{Owner, expect_ipv4, get_client_ip, route_to_client, route_to_dual_stack_server};
use crate::network::{Datagram, Endpoint, Message, Network};
use crate::trace::set_trace_context;

const FIRST_EPHEMERAL_PORT: u16 = 1024;
/// Marks the ids of the requests of a seed's backend, which shares the shard's endpoint.
const BACKEND_REQUEST_FLAG: u64 = 1 << 63;

pub(crate) struct LoadShard {
    pub population: Population,
    pub backend_responses: Vec<(u64, Option<ApiResponse>)>,
    sockets: Sockets,
    deadline_us: u64,
}

struct Sockets {
    shard: usize,
    endpoint: Endpoint,
    stream: RandomStream,
    addresses: Vec<SocketAddrV4>,
    socket_ids: FxHashMap<SocketAddrV4, SocketId>,
    next_port: u16,
    has_dual_stack_servers: bool,
}

impl Sockets {
    /// Returns the simulated source and destination, or `None` if the socket lacks the family of `destination`.
    fn find_route(&self, socket_id: SocketId, destination: SocketAddr) -> Option<(SocketAddrV4, SocketAddrV4)> {
        let source = self.addresses[socket_id.0 as usize];
        match self.has_dual_stack_servers {
            true => route_to_dual_stack_server(source, destination),
            false => Some((source, expect_ipv4(destination))),
        }
    }
}

struct ShardIo<'a> {
    sockets: &'a mut Sockets,
    network: &'a Network,
    api_servers: &'a [usize],
    now_us: u64,
}

impl LoadShard {
    pub fn new(
        shard: usize,
        population: Population,
        network: &Network,
        stream: RandomStream,
        has_dual_stack_servers: bool,
    ) -> Self {
        let sockets = Sockets {
            shard,
            endpoint: Endpoint::new(network, Owner::Shard(shard)),
            stream,
            addresses: Vec::new(),
            socket_ids: FxHashMap::default(),
            next_port: FIRST_EPHEMERAL_PORT,
            has_dual_stack_servers,
        };
        Self { population, backend_responses: Vec::new(), sockets, deadline_us: 0 }
    }

    pub fn get_next_event_us(&self, network: &Network) -> u64 {
        self.deadline_us.min(self.sockets.endpoint.get_next_arrival_us(network))
    }

    /// Stops the arrivals and ends every match through the API.
    pub fn end_matches(&mut self, now_us: u64) {
        self.population.end_matches(now_us);
        self.deadline_us = now_us;
    }

    pub fn send_backend_request(
        &mut self,
        network: &Network,
        now_us: u64,
        server: usize,
        request_id: u64,
        request: ApiRequest,
    ) {
        let mut io = ShardIo { sockets: &mut self.sockets, network, api_servers: &[server], now_us };
        io.send_api_request(request_id | BACKEND_REQUEST_FLAG, request);
    }

    /// Runs every event before `end_us`. API requests go to one of `api_servers`, as through a load balancer.
    pub fn run_until(&mut self, network: &Network, api_servers: &[usize], end_us: u64) {
        self.sockets.endpoint.fetch_arrivals(network, end_us);
        let socket_ids = self.sockets.endpoint.arrivals.iter().filter_map(|envelope| {
            let Message::Datagram(datagram) = &envelope.message else { return None };
            prefetch(&*datagram.payload);
            self.sockets.socket_ids.get(&datagram.destination).copied()
        });
        self.population.prefetch(end_us, socket_ids);
        loop {
            if let Some(envelope) = self.sockets.endpoint.pop_arrival(self.deadline_us) {
                let now_us = envelope.arrival_us;
                set_trace_context(now_us, None);
                match envelope.message {
                    Message::Datagram(Datagram { source, destination, payload }) => {
                        let (source, destination) = route_to_client(source, destination);
                        if let Some(&socket_id) = self.sockets.socket_ids.get(&destination) {
                            self.population.handle_datagram(now_us, socket_id, source, &payload);
                        }
                    }
                    Message::ApiResponse(response) if response.0 & BACKEND_REQUEST_FLAG != 0 => {
                        self.backend_responses.push((response.0 & !BACKEND_REQUEST_FLAG, response.1));
                    }
                    Message::ApiResponse(response) => {
                        self.population.handle_api_response(now_us, response.0, response.1)
                    }
                    message => unreachable!("a load shard received {message:?}"),
                }
                self.deadline_us = self.population.get_next_deadline_us().max(now_us);
            } else if self.deadline_us < end_us {
                let now_us = self.deadline_us;
                set_trace_context(now_us, None);
                self.population
                    .advance(now_us, &mut ShardIo { sockets: &mut self.sockets, network, api_servers, now_us });
                self.deadline_us = self.population.get_next_deadline_us().max(now_us + 1);
            } else {
                return;
            }
        }
    }
}

impl PopulationIo for ShardIo<'_> {
    fn open_socket(&mut self, socket_id: SocketId, public_ip_key: u64) {
        let sockets = &mut *self.sockets;
        let ip = get_client_ip(sockets.shard, RandomStream::new(public_ip_key).draw_u64());
        let address = loop {
            sockets.next_port = sockets.next_port.checked_add(1).unwrap_or(FIRST_EPHEMERAL_PORT);
            let address = SocketAddrV4::new(ip, sockets.next_port);
            if !sockets.socket_ids.contains_key(&address) {
                break address;
            }
        };
        sockets.socket_ids.insert(address, socket_id);
        let index = socket_id.0 as usize;
        sockets.addresses.resize(sockets.addresses.len().max(index + 1), address);
        sockets.addresses[index] = address;
    }

    fn close_socket(&mut self, socket_id: SocketId) {
        self.sockets.socket_ids.remove(&self.sockets.addresses[socket_id.0 as usize]);
    }

    fn has_route(&self, socket_id: SocketId, destination: SocketAddr) -> bool {
        self.sockets.find_route(socket_id, destination).is_some()
    }

    fn send_datagram(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) {
        let Some((source, destination)) = self.sockets.find_route(socket_id, destination) else { return };
        let datagram = Datagram { source, destination, payload: payload.into() };
        self.sockets.endpoint.send_datagram(self.network, self.now_us, 0, datagram);
    }

    fn send_api_request(&mut self, request_id: u64, request: ApiRequest) {
        let choice = self.sockets.stream.draw_below(self.api_servers.len() as u64) as usize;
        let server = self.api_servers.get(choice).copied().unwrap_or(0);
        let message = Message::ApiRequest(Box::new(((self.sockets.shard, request_id), request)));
        self.sockets.endpoint.send_message(self.network, self.now_us, 0, Owner::Server(server), message);
    }
}
