//! A population against three nodes on virtual time: light clients and the real-time order change no datagram, and
//! their checks find planted faults.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use framelog_client::SessionConfig;
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_population::{Population, PopulationConfig, PopulationIo, RealTimePopulation, SocketId};
use framelog_record::{Recorder, Report, Timeline};
use framelog_scenario::Scenario;
use framelog_testkit::{SETTINGS, World};

const STEP_US: u64 = 250;
const FAULT_US: u64 = 2_000_000;
const SCENARIO: &str = r#"
    schema_version = 1
    name = "populations"
    seed = 3
    warmup_s = 1
    duration_s = 4
    size.single_machine = { servers = 3, rooms = 6 }
    rooms = { probe_fraction = 0.3, load_curve = [[0, 1], [0.001, 0]] }
    room_classes = [{ name = "brawl", share = 1, players = 4, tick_hz = 60, input_bytes = 8, input_changes_per_s = 10, match_length_s = 4, start_at_warmup = true }]
    network_mix.wifi = 1
    profiles.probe.base_rtt_ms = 20

    [profiles.wifi]
    base_rtt_ms = { dist = "uniform", min = 4, max = 90 }
    jitter_ms = { dist = "lognormal", median = 2, p99 = 30, max = 150 }
    gilbert_elliott = { mean_good_ms = 2000, mean_bad_ms = 50, loss_good = 0.01, loss_bad = 0.5 }
    clock_drift_ppm = { dist = "uniform", min = -50, max = 50 }

    [[client_events]]
    at_s = 1.5
    kind = "outage"
    select = "players"
    fraction = 0.25
    absence_s = 1
    new_address_probability = 0.5
"#;

#[derive(Clone, Copy, PartialEq)]
enum Order {
    ByTime,
    /// In turns of `STEP_US`, except during a stop of `stop_us` from `FAULT_US` on.
    RealTime {
        stop_us: u64,
    },
}

const REAL_TIME: Order = Order::RealTime { stop_us: 0 };

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    NodeCrash,
    /// A session that the record does not know takes a seat, so that frames hold inputs that no client has sent.
    UnrecordedSession,
    /// Half of the clients reach a second cluster with the same rooms.
    Fork,
}

/// A datagram that reached a node: the time, the source, the destination and the bytes.
type Datagram = (u64, SocketAddr, SocketAddr, Vec<u8>);

#[derive(Default)]
struct Io {
    now_us: u64,
    addresses: BTreeMap<SocketId, SocketAddr>,
    port_counts: BTreeMap<u64, u16>,
    datagrams: Vec<Datagram>,
    requests: Vec<(u64, ApiRequest)>,
}

impl PopulationIo for Io {
    fn open_socket(&mut self, socket_id: SocketId, public_ip_key: u64) {
        let port = self.port_counts.entry(public_ip_key).or_insert(1024);
        *port += 1;
        self.addresses.insert(socket_id, (Ipv4Addr::from(1 << 30 | public_ip_key as u32 >> 3), *port).into());
    }

    fn close_socket(&mut self, socket_id: SocketId) {
        self.addresses.remove(&socket_id);
    }

    fn send_datagram(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) {
        self.datagrams.push((self.now_us, self.addresses[&socket_id], destination, payload.to_vec()));
    }

    fn send_api_request(&mut self, request_id: u64, request: ApiRequest) {
        self.requests.push((request_id, request));
    }
}

/// The nodes, and what they have sent in the latest step.
struct Clusters {
    worlds: Vec<World>,
    fault: Fault,
    first_token: Option<String>,
    datagrams: Vec<(SocketId, SocketAddr, Vec<u8>)>,
    responses: Vec<(u64, ApiResponse)>,
    received_datagrams: Vec<Datagram>,
}

impl Clusters {
    fn new(fault: Fault) -> Self {
        let create_world = |_| World::with_room(SETTINGS, Vec::new());
        let worlds = (0..1 + usize::from(fault == Fault::Fork)).map(create_world).collect();
        let (datagrams, responses, received_datagrams) = Default::default();
        Self { worlds, fault, first_token: None, datagrams, responses, received_datagrams }
    }

    fn run_step(&mut self, io: &mut Io) {
        match self.fault {
            _ if io.now_us != FAULT_US => {}
            Fault::NodeCrash => self.worlds[0].is_running[2] = false,
            Fault::UnrecordedSession => {
                self.worlds[0].add_player(self.first_token.as_ref().unwrap(), SessionConfig::default());
            }
            Fault::None | Fault::Fork => {}
        }
        // The order of different clients within a step is not specified.
        io.datagrams.sort_by_key(|datagram| datagram.1);
        for datagram @ (_, source, destination, bytes) in &io.datagrams {
            let world_index = u32::from_ne_bytes(get_octets(*source)).count_ones() as usize % self.worlds.len();
            self.worlds[world_index].send(0, *source, *destination, bytes);
            self.received_datagrams.push(datagram.clone());
        }
        io.datagrams.clear();
        for (world_index, world) in self.worlds.iter_mut().enumerate() {
            for (request_id, request) in &io.requests {
                let now_us = world.now_us;
                world.get_node(0).handle_api_request(now_us, *request_id, request.clone());
            }
            world.external_datagrams = Some(Vec::new());
            world.run_step(STEP_US);
            for (source, destination, bytes) in world.external_datagrams.take().unwrap() {
                let socket = io.addresses.iter().find(|(_, address)| **address == destination);
                self.datagrams.extend(socket.map(|(socket_id, _)| (*socket_id, source, bytes)));
            }
            while let Some(response) = world.get_node(0).poll_api_response() {
                if let ApiResponse::Created(room) = &response.1 {
                    self.first_token.get_or_insert_with(|| room.tokens[0].token.clone());
                }
                self.responses.extend((world_index == 0).then_some(response));
            }
        }
        io.requests.clear();
    }
}

fn get_octets(address: SocketAddr) -> [u8; 4] {
    let SocketAddr::V4(address) = address else { panic!("{address} is not an IPv4 address") };
    address.ip().octets()
}

fn run_population(order: Order, light_fraction: f64, fault: Fault) -> (Vec<Datagram>, Report) {
    let mut scenario = Scenario::parse(SCENARIO).unwrap();
    scenario.rooms.light_fraction = light_fraction;
    let (size, scenario) = (scenario.size.single_machine, Arc::new(scenario));
    let config = PopulationConfig {
        scenario: scenario.clone(),
        size,
        shard_index: 0,
        shard_count: 1,
        run_id: 0,
        server_addresses: Vec::new(),
    };
    let (mut population, mut io) = (Population::new(config, Recorder::new(&scenario)), Io::default());
    let mut clusters = Clusters::new(fault);
    let end_us = scenario.get_measurement_end_us() + 2_000_000;
    let record = if let Order::RealTime { stop_us } = order {
        let mut population = RealTimePopulation::new(population);
        for now_us in (0..end_us).step_by(STEP_US as usize) {
            io.now_us = now_us;
            if !(FAULT_US..FAULT_US + stop_us).contains(&now_us) {
                for (socket_id, source, bytes) in clusters.datagrams.drain(..) {
                    population.queue_datagram(now_us, socket_id, source, &bytes);
                }
                for (request_id, response) in clusters.responses.drain(..) {
                    population.handle_api_response(now_us, request_id, Some(response), &mut io);
                }
                while population.run_due_rooms(now_us, 1, &mut io) {}
                population.send_due_datagrams(now_us, &mut io);
            }
            clusters.run_step(&mut io);
        }
        population.finish(end_us)
    } else {
        for now_us in (0..end_us).step_by(STEP_US as usize) {
            io.now_us = now_us;
            while population.get_next_deadline_us() < now_us {
                population.advance(population.get_next_deadline_us(), &mut io);
            }
            for (socket_id, source, bytes) in clusters.datagrams.drain(..) {
                population.handle_datagram(now_us, socket_id, source, &bytes);
            }
            for (request_id, response) in clusters.responses.drain(..) {
                population.handle_api_response(now_us, request_id, Some(response));
            }
            population.advance(now_us, &mut io);
            clusters.run_step(&mut io);
        }
        population.finish(end_us)
    };
    let timeline = Timeline::default();
    let result = record.unwrap().evaluate(&scenario, &timeline);
    (clusters.received_datagrams, Report::new(&scenario, &size, &timeline, result))
}

#[track_caller]
fn get_metric(report: &Report, name: &str) -> f64 {
    report.metrics.get(name).unwrap_or_else(|| panic!("{name} was not measured: {report}"))
}

#[track_caller]
fn assert_equal_metrics(actual: &Report, expected: &Report, excluded_prefixes: &[&str]) {
    assert!(get_metric(expected, "delivered_frames") > 3000.0 && expected.violation_count == 0, "{expected}");
    for (name, value) in
        expected.metrics.iter().filter(|(name, _)| !excluded_prefixes.iter().any(|prefix| name.starts_with(prefix)))
    {
        assert_eq!(get_metric(actual, name), value, "{name}");
    }
}

#[test]
fn the_real_time_order_changes_no_datagram_and_no_metric() {
    let (expected_datagrams, expected_report) = run_population(Order::ByTime, 0.0, Fault::NodeCrash);
    let (datagrams, report) = run_population(REAL_TIME, 0.0, Fault::NodeCrash);
    assert_eq!(datagrams.iter().zip(&expected_datagrams).find(|(actual, expected)| actual != expected), None);
    assert_eq!(datagrams.len(), expected_datagrams.len());
    assert_equal_metrics(&report, &expected_report, &["tick_lateness_p99_ms"]);
    assert!(get_metric(&report, "tick_lateness_p99_ms") <= 0.26, "{report}");
}

#[test]
fn light_clients_send_datagrams_of_the_same_sizes_at_the_same_times() {
    let [(expected_sizes, expected_report), (sizes, report)] = [0.0, 1.0].map(|light_fraction| {
        let (datagrams, report) = run_population(REAL_TIME, light_fraction, Fault::NodeCrash);
        let get_size = |(time_us, source, destination, bytes): Datagram| (time_us, source, destination, bytes.len());
        (Vec::from_iter(datagrams.into_iter().map(get_size)), report)
    });
    assert!(sizes == expected_sizes, "{} datagrams differ from the expected {}", sizes.len(), expected_sizes.len());
    assert_equal_metrics(&report, &expected_report, &["checked_state_hashes", "knockouts", "rollback_depth"]);
    assert_eq!(get_metric(&report, "checked_state_hashes"), 0.0);
}

#[test]
fn light_clients_report_inputs_that_no_client_sent() {
    let (_, report) = run_population(REAL_TIME, 1.0, Fault::UnrecordedSession);
    assert!(get_metric(&report, "altered_inputs") > 0.0, "{report}");
}

#[test]
fn light_clients_report_a_forked_history() {
    let (_, report) = run_population(REAL_TIME, 1.0, Fault::Fork);
    assert!(get_metric(&report, "conflicting_frames") > 0.0, "{report}");
}

#[test]
fn a_stopped_driver_makes_the_run_void_and_violates_nothing() {
    let (_, report) = run_population(Order::RealTime { stop_us: 400_000 }, 1.0, Fault::None);
    assert!(get_metric(&report, "tick_lateness_p99_ms") > 2.0 && report.violation_count == 0, "{report}");
}
