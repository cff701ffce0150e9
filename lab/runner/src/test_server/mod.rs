//! A server with fault injection between it and its sockets, disks and clock.
//!
//! It is the production server behind an [`IoFactory`]. Its parent process controls it with JSON lines on standard
//! input, first a [`Setup`] and then [`Control`] messages, and reads [`Notice`] lines from its standard output.

mod socket;
mod storage;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use framelog_fs::FileSystem;
use framelog_net::DatagramSocket;
use framelog_scenario::{Impairments, Infrastructure, RandomStream};
use framelog_server::{IoFactory, ServeOptions, SocketRole};
use serde::{Deserialize, Serialize};

use self::socket::FaultySocket;
use self::storage::{DiskFaults, FaultyFileSystem};
use crate::json_lines::{read_json_lines, write_json_line};
use crate::undo_log::UndoLog;

const TRAFFIC_NOTICE_INTERVAL: Duration = Duration::from_millis(100);

/// The emulated environment of one server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Setup {
    pub server_index: usize,
    pub seed: u64,
    pub infrastructure: Infrastructure,
    /// The peer address of each thread of each server, with the server's index.
    pub peer_addresses: Vec<(SocketAddr, usize)>,
    pub tracks_unsynced_writes: bool,
    pub impairments: Impairments,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Control {
    SetImpairments(Impairments),
    FreezeClock,
    ResumeClock,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// One more [`Control`] message has taken effect.
    Applied,
    /// The total number of packets sent to clients.
    ClientPacketCount(u64),
}

/// What the control thread shares with the server's threads.
#[derive(Debug)]
struct FaultState {
    setup: Setup,
    impairments: Mutex<Arc<Impairments>>,
    clock: Mutex<ClockFreeze>,
    client_packet_count: AtomicU64,
}

#[derive(Debug, Default)]
struct ClockFreeze {
    frozen_at: Option<Instant>,
    /// The total length of the freezes that have ended.
    hidden_time: Duration,
}

impl FaultState {
    fn get_impairments(&self) -> Arc<Impairments> {
        self.impairments.lock().unwrap().clone()
    }

    fn derive_stream(&self, label: &str) -> RandomStream {
        RandomStream::new(self.setup.seed).derive(label, self.setup.server_index as u64)
    }

    fn apply_control(&self, control: Control) {
        match control {
            Control::SetImpairments(impairments) => *self.impairments.lock().unwrap() = Arc::new(impairments),
            Control::FreezeClock => _ = self.clock.lock().unwrap().frozen_at.get_or_insert_with(Instant::now),
            Control::ResumeClock => {
                let clock = &mut *self.clock.lock().unwrap();
                clock.hidden_time += clock.frozen_at.take().map_or(Duration::ZERO, |frozen_at| frozen_at.elapsed());
            }
        }
    }
}

#[derive(Debug)]
struct ScenarioDiskFaults {
    state: Arc<FaultState>,
    stream: Mutex<RandomStream>,
}

impl DiskFaults for ScenarioDiskFaults {
    fn get_write_errno(&self) -> Option<i32> {
        self.state.get_impairments().get_disk_errno()
    }

    fn sample_sync_latency(&self) -> Duration {
        let impairments = self.state.get_impairments();
        let fsync_ms = impairments.get_fsync_ms().or(self.state.setup.infrastructure.fsync_ms.as_ref());
        Duration::from_micros(fsync_ms.map_or(0, |fsync_ms| fsync_ms.sample_ms_as_us(&mut self.stream.lock().unwrap())))
    }
}

struct FaultyIo {
    state: Arc<FaultState>,
    file_system: Arc<FaultyFileSystem>,
    clock_rate: f64,
    clock_offset_us: u64,
}

impl IoFactory for FaultyIo {
    fn wrap_socket(
        &self,
        thread_index: u16,
        role: SocketRole,
        socket: Box<dyn DatagramSocket>,
    ) -> Box<dyn DatagramSocket> {
        let stream = self.state.derive_stream("server socket").derive_index(2 * u64::from(thread_index) + role as u64);
        Box::new(FaultySocket::new(socket, role, self.state.clone(), stream))
    }

    fn get_file_system(&self) -> Arc<dyn FileSystem> {
        self.file_system.clone()
    }

    fn get_time_us(&self, start: Instant) -> u64 {
        let clock = self.state.clock.lock().unwrap();
        let elapsed = (clock.frozen_at.unwrap_or_else(Instant::now) - clock.hidden_time).duration_since(start);
        self.clock_offset_us + (elapsed.as_micros() as f64 * self.clock_rate) as u64
    }
}

/// Runs a server under the control of the process that holds its standard input.
pub fn run_test_server(options: ServeOptions) -> anyhow::Result<()> {
    let config = options.resolve()?;
    let setup: Setup = read_json_lines(std::io::stdin().lock()).next().context("standard input has no setup line")?;
    let impairments = Mutex::new(Arc::new(setup.impairments.clone()));
    let state = Arc::new(FaultState { setup, impairments, clock: Mutex::default(), client_packet_count: 0.into() });
    let (control_state, traffic_state) = (state.clone(), state.clone());
    std::thread::spawn(move || {
        read_json_lines(std::io::stdin().lock()).try_for_each(|control| {
            control_state.apply_control(control);
            write_json_line(std::io::stdout(), &Notice::Applied)
        })
    });
    std::thread::spawn(move || {
        let get_notice = || Notice::ClientPacketCount(traffic_state.client_packet_count.load(Ordering::Relaxed));
        while write_json_line(std::io::stdout(), &get_notice()).is_ok() {
            std::thread::sleep(TRAFFIC_NOTICE_INTERVAL);
        }
    });
    let (infrastructure, mut stream) = (&state.setup.infrastructure, state.derive_stream("server clock"));
    let undo_log = state.setup.tracks_unsynced_writes.then(|| UndoLog::open(&config.data_directory)).transpose()?;
    let disk_faults =
        ScenarioDiskFaults { stream: Mutex::new(state.derive_stream("server disk")), state: state.clone() };
    let io = FaultyIo {
        file_system: Arc::new(FaultyFileSystem::new(Arc::new(disk_faults), undo_log)?),
        clock_rate: 1.0 + infrastructure.server_clock_drift_ppm.sample(&mut stream) / 1e6,
        // A monotonic clock has no meaningful origin, so only the offset's magnitude matters.
        clock_offset_us: (infrastructure.server_clock_offset_ms.sample(&mut stream).abs() * 1e3) as u64,
        state,
    };
    framelog_server::run(config, Arc::new(io), framelog_server::ServerSignals::register()?)
}
