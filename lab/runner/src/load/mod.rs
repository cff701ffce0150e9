//! One shard of the load generator: a population on real sockets and the real clock.

mod api_caller;
mod heap;
mod message_batch;
mod player_network;
mod shared_sockets;
mod sockets;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use framelog_cluster::ApiRequest;
use framelog_population::{Population, PopulationConfig, PopulationIo, RealTimePopulation, SocketId};
use framelog_record::Recorder;
use serde::{Deserialize, Serialize};

use self::api_caller::ApiCaller;
pub use self::player_network::PlayerNetwork;
pub use self::sockets::{ClientSockets, ReceivedDatagrams};
use crate::scenario_clock::ScenarioClock;
use crate::{ApiClient, RegionPlan, RunDescription, ShardFile};

/// The shard never waits on its sockets. It polls them at this interval, so that no server pays for waking it, and
/// each wake-up serves many clients. See journal/testing/load-generator.md.
const TURN_INTERVAL_US: u64 = 500;
/// Bounds a turn, so that datagrams are sent and read often even when the shard is behind.
const ROOMS_PER_TURN: usize = 32;
/// A shard that is later than this reads a batch from each dedicated socket. It visits one less often than frames
/// arrive, so a single read would leave the client ever further behind its room.
const MAX_SINGLE_READ_LATENESS_US: u64 = 10_000;
const PROGRESS_INTERVAL_US: u64 = 500_000;
/// A shard that starts later than this would create its first rooms in a burst and misreport their times.
const MAX_START_LATENESS_US: u64 = 2_000_000;

/// One shard of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardConfig {
    pub run: RunDescription,
    pub shard_index: usize,
    pub api_addresses: Vec<SocketAddr>,
    pub api_key: String,
    pub player_network: PlayerNetwork,
    /// Where every event is written, if anywhere.
    pub record_directory: Option<PathBuf>,
    /// Where the [`ShardFile`] is written.
    pub output_path: PathBuf,
    /// In a region test, it selects the shard's rooms and their leaders.
    pub region: Option<RegionPlan>,
}

/// The UDP payloads that the players of a region test exchanged with other machines' servers, in both directions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RemoteTraffic {
    pub datagram_count: u64,
    pub byte_count: u64,
}

impl RemoteTraffic {
    fn count_datagram(&mut self, local_ip: Option<Ipv4Addr>, server_address: SocketAddr, payload: &[u8]) {
        if local_ip.is_some_and(|ip| server_address.ip() != ip) {
            self.datagram_count += 1;
            self.byte_count += payload.len() as u64;
        }
    }
}

/// Counters of one shard, or their sum over all shards.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoadProgress {
    pub time_us: u64,
    pub live_room_count: u64,
    pub finished_room_count: u64,
    pub client_count: u64,
    pub delivered_frame_count: u64,
    pub violation_count: u64,
    pub remote_traffic: RemoteTraffic,
}

impl LoadProgress {
    pub(crate) fn combine(self, other: Self) -> Self {
        Self {
            time_us: self.time_us.max(other.time_us),
            live_room_count: self.live_room_count + other.live_room_count,
            finished_room_count: self.finished_room_count + other.finished_room_count,
            client_count: self.client_count + other.client_count,
            delivered_frame_count: self.delivered_frame_count + other.delivered_frame_count,
            violation_count: self.violation_count + other.violation_count,
            remote_traffic: RemoteTraffic {
                datagram_count: self.remote_traffic.datagram_count + other.remote_traffic.datagram_count,
                byte_count: self.remote_traffic.byte_count + other.remote_traffic.byte_count,
            },
        }
    }
}

struct RealIo {
    sockets: ClientSockets,
    received: ReceivedDatagrams,
    api_caller: ApiCaller,
    socket_error: Option<io::Error>,
    /// That of this machine's server, in a region test.
    local_ip: Option<Ipv4Addr>,
    remote_traffic: RemoteTraffic,
}

impl PopulationIo for RealIo {
    fn open_socket(&mut self, socket_id: SocketId, public_ip_key: u64) {
        self.sockets.open(socket_id, public_ip_key);
    }

    fn close_socket(&mut self, socket_id: SocketId) {
        self.sockets.close(socket_id);
    }

    fn send_datagram(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) {
        self.remote_traffic.count_datagram(self.local_ip, destination, payload);
        if let Err(error) = self.sockets.send(socket_id, destination, payload) {
            self.socket_error = Some(error);
        }
    }

    fn send_api_request(&mut self, request_id: u64, request: ApiRequest) {
        self.api_caller.send_request(request_id, request);
    }
}

/// Waits for the run's start time, plays the shard's rooms until they have all ended, and writes its file.
pub fn run_shard(config: &ShardConfig, mut report_progress: impl FnMut(LoadProgress)) -> Result<()> {
    let (run, shard_index) = (&config.run, config.shard_index);
    ensure!(
        shard_index < run.shard_count,
        "shard index {shard_index} is not below the shard count {}",
        run.shard_count
    );
    ensure!(!config.api_addresses.is_empty(), "a shard needs at least one API address");
    let (scenario, clock) = (Arc::new(run.parse_scenario()?), ScenarioClock::new(run.start_unix_us));
    let mut io = create_io(config)?;
    let mut recorder = Recorder::new(&scenario);
    if let Some(directory) = &config.record_directory {
        let describe_error = || format!("cannot create a record in {}", directory.display());
        recorder = recorder.with_directory(directory, shard_index).with_context(describe_error)?;
    }
    let rooms = config.region.as_ref().map(|plan| plan.select_rooms(&scenario, shard_index));
    let population_config = PopulationConfig {
        scenario,
        size: run.size,
        shard_index,
        shard_count: run.shard_count,
        run_id: run.start_unix_us,
        server_addresses: Vec::new(),
    };
    let mut population = RealTimePopulation::new(match rooms {
        Some(rooms) => Population::with_rooms(population_config, recorder, rooms),
        None => Population::new(population_config, recorder),
    });
    heap::prefault_heap(run.size.rooms.div_ceil(run.shard_count), &clock)?;
    let lateness_us = clock.get_time_us();
    ensure!(lateness_us <= MAX_START_LATENESS_US, "the start time passed {:.1} s ago", lateness_us as f64 / 1e6);
    framelog_net::set_timer_slack(Duration::from_micros(10));
    clock.sleep_until(0);

    let mut next_progress_us = 0;
    while !population.is_finished() && !crate::interruption::is_stop_requested() {
        let turn_start_us = clock.get_time_us();
        let has_backlog = run_turn(&mut population, &mut io, &clock)?;
        if turn_start_us >= next_progress_us {
            next_progress_us += PROGRESS_INTERVAL_US;
            report_progress(get_progress(population.get_population(), turn_start_us, io.remote_traffic));
        }
        if !has_backlog {
            clock.sleep_until(turn_start_us + TURN_INTERVAL_US);
        }
    }
    let record = population.finish(clock.get_time_us()).context("cannot write the record")?;
    ShardFile::from_record(run.clone(), shard_index, record).write(&config.output_path)
}

fn create_io(config: &ShardConfig) -> Result<RealIo> {
    let addresses = &config.api_addresses;
    let mut clients: Vec<_> = addresses.iter().map(|address| ApiClient::new(*address, &config.api_key)).collect();
    clients.rotate_left(config.shard_index % addresses.len());
    let (sockets, received) = (ClientSockets::with_network(config.player_network)?, ReceivedDatagrams::default());
    Ok(RealIo {
        sockets,
        received,
        api_caller: ApiCaller::start(clients),
        socket_error: None,
        local_ip: config.region.as_ref().map(|plan| plan.get_shard_host(config.shard_index)),
        remote_traffic: RemoteTraffic::default(),
    })
}

/// Returns whether datagrams or due timers may be left.
fn run_turn(population: &mut RealTimePopulation, io: &mut RealIo, clock: &ScenarioClock) -> Result<bool> {
    let now_us = clock.get_time_us();
    let is_late = now_us.saturating_sub(population.get_next_deadline_us()) > MAX_SINGLE_READ_LATENESS_US;
    population.send_due_datagrams(now_us, io);
    io.sockets.flush();
    let read_count = if is_late { message_batch::BATCH_SIZE } else { 1 };
    let mut has_backlog = io.sockets.receive(read_count, &mut io.received)?;
    let now_us = clock.get_time_us();
    while let Some((request_id, response)) = io.api_caller.poll_response() {
        population.handle_api_response(now_us, request_id, response, io);
    }
    population.prefetch_sockets(&io.received.socket_ids);
    for (socket_id, (source, payload)) in io.received.socket_ids.iter().zip(io.received.datagrams.iter()) {
        io.remote_traffic.count_datagram(io.local_ip, source, payload);
        population.queue_datagram(now_us, *socket_id, source, payload);
    }
    has_backlog |= population.run_due_rooms(now_us, ROOMS_PER_TURN, io);
    match io.socket_error.take() {
        Some(error) if error.kind() == io::ErrorKind::AddrNotAvailable => Err(error.into()),
        Some(error) => Err(error).context("cannot open a client socket; use more shards or raise `ulimit -Hn`"),
        None => Ok(has_backlog),
    }
}

fn get_progress(population: &Population, time_us: u64, remote_traffic: RemoteTraffic) -> LoadProgress {
    let progress = population.get_progress();
    LoadProgress {
        time_us,
        live_room_count: progress.live_room_count,
        finished_room_count: progress.finished_room_count,
        client_count: progress.client_count,
        delivered_frame_count: progress.delivered_frame_count,
        violation_count: population.get_recorder().get_violation_count(),
        remote_traffic,
    }
}
