//! The paths beside steady play, on a loaded cluster: room creation, joining, the client, memory and a restart.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use framelog_client::{RequestSource, SessionConfig};
use framelog_net::{BatchedUdpSocket, DatagramSocket};
use framelog_protocol::DatagramQueue;
use framelog_runner::{ApiCallError, ApiClient, ChildProcess, ClusterOptions, LocalCluster, ScratchDirectory};
use framelog_server::api::CreateRoomRequest;
use hdrhistogram::Histogram;

use crate::entry::ClusterSize;
use crate::measurement::{WARMUP, build_scenario, sleep_interruptibly, wait_for_exit};
use crate::rig::{CpuAssignment, DEFAULT_SERVER_COUNT as SERVER_COUNT, RigKind, pin_thread};

/// Ten times the rate of a server with 500 three-minute matches.
const CREATIONS_PER_SERVER_S: u32 = 30;
const PROBE_DURATION_S: u32 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Rooms that each of the three servers leads
    #[arg(long, default_value_t = 500)]
    rooms: u64,
    /// Event loops of each server
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=16))]
    threads: u16,
    /// Size of one seat's input
    #[arg(long, default_value_t = 8)]
    input_bytes: u64,
    /// Measured time. Memory levels off after 240 s: one match, and the minute for which an ended room stays.
    #[arg(long, default_value_t = 240, value_parser = clap::value_parser!(u64).range(25..))]
    duration_s: u64,
}

fn format_quantiles(samples: &Histogram<u64>) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| samples.value_at_quantile(quantile) as f64 / 1e3);
    format!("mean {:.1}, p50 {p50:.1}, p99 {p99:.1}, max {max:.1} of {}", samples.mean() / 1e3, samples.len())
}

pub fn measure_paths(arguments: &Arguments) -> Result<()> {
    framelog_runner::install_signal_handlers()?;
    let (program, directory) = (std::env::current_exe()?.with_file_name("framelog"), ScratchDirectory::create()?);
    let size = ClusterSize { server_count: SERVER_COUNT, thread_count: arguments.threads };
    let mut cpus = CpuAssignment::from_allowed_cpus(size, RigKind::Loopback)?;
    // The probes get a core of their own, so that their times do not include waiting for the load.
    pin_thread(None, &cpus.players.split_off(cpus.players.len() - 1))?;
    let mut cluster = LocalCluster::start(ClusterOptions {
        thread_count: arguments.threads,
        server_cpus: cpus.servers,
        server_arguments: vec![format!("--max-rooms-per-thread={}", 2 * arguments.rooms + 100)],
        ..ClusterOptions::new(&program, SERVER_COUNT)
    })?;
    let room_count = arguments.rooms * SERVER_COUNT as u64;
    let values = [
        ("rooms", room_count),
        ("duration_s", arguments.duration_s),
        ("input_bytes", arguments.input_bytes),
        ("load_generator_cores", room_count.div_ceil(100).min(cpus.players.len() as u64 - 1).max(1)),
    ];
    std::fs::write(directory.get_path().join("scenario.toml"), build_scenario(&values, &[]))?;
    let addresses: Vec<_> = (0..SERVER_COUNT).map(|index| cluster.get_api_address(index).to_string()).collect();
    let mut command = Command::new(program);
    command
        .args(["run", "scenario.toml", "--report=report.json", "--api", &addresses.join(",")])
        .current_dir(directory.get_path());
    command.env("FRAMELOG_API_KEY", cluster.get_api_key()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut players = ChildProcess::spawn(command, &cpus.players)?;

    // The probes run in the last 20 s, and the restart follows them, when the WAL has its full size.
    let start_usage =
        sleep_interruptibly(WARMUP).and_then(|()| cluster.read_usage(0).context("server 0 has exited"))?;
    let steady_duration_s = arguments.duration_s - 2 * u64::from(PROBE_DURATION_S) - 2;
    sleep_interruptibly(Duration::from_secs(steady_duration_s))?;
    let usage = cluster.read_usage(0).context("server 0 has exited")?;
    let core_count = (usage.cpu_time_us - start_usage.cpu_time_us) as f64 / 1e6 / steady_duration_s as f64;
    let request = CreateRoomRequest {
        seat_count: 4,
        tick_hz: 60,
        input_bytes: arguments.input_bytes as usize,
        ..Default::default()
    };
    let client_durations_ns = measure_client(cluster.get_api_client(0), &request)?;
    println!("client, µs per frame: {}", format_quantiles(&client_durations_ns.iter().cloned().sum()));
    println!("  first session after a sleep: {}", format_quantiles(&client_durations_ns[0]));
    println!("  other sessions: {}", format_quantiles(&client_durations_ns[1..].iter().cloned().sum()));
    let latencies_us = measure_creation(&cluster, &request)?;
    let refused_count = u64::from(CREATIONS_PER_SERVER_S * PROBE_DURATION_S) * SERVER_COUNT as u64 - latencies_us.len();
    println!("room creation, ms: {}; {refused_count} refused at capacity", format_quantiles(&latencies_us));
    let resident_bytes = cluster.read_usage(0).context("server 0 has exited")?.resident_bytes;
    println!("server 0: {core_count:.2} cores, {} MiB resident", resident_bytes >> 20);
    ensure!(wait_for_exit(&mut players)?.success(), "the load failed its checks");
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(directory.get_path().join("report.json"))?)?;
    for name in [
        "mean_live_rooms",
        "join_p99_ms",
        "probe_latency_p99_ms",
        "probe_change_latency_p99_ms",
        "probe_missed_share_max",
        "tick_lateness_p99_ms",
    ] {
        println!(
            "{name}: {:.4}",
            report["metrics"][name].as_f64().with_context(|| format!("the report lacks {name}"))?
        );
    }
    measure_restart(&mut cluster)
}

/// Creates rooms on a fixed schedule. A latency counts from the scheduled time, so a slow request hides no other.
/// An overloaded cluster refuses rooms by design, and those requests have no sample.
fn measure_creation(cluster: &LocalCluster, request: &CreateRoomRequest) -> Result<Histogram<u64>> {
    let (start, request) =
        (Instant::now(), CreateRoomRequest { join_timeout_ms: Some(100), frame_limit: Some(1), ..request.clone() });
    let create_rooms = |api: &ApiClient| {
        let mut latencies_us = Histogram::new(3)?;
        for index in 0..CREATIONS_PER_SERVER_S * PROBE_DURATION_S {
            let due = start + Duration::from_secs(index.into()) / CREATIONS_PER_SERVER_S;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            match api.create_room(&request, Some(&format!("{}-{index}", api.get_base_url()))) {
                Ok(_) => latencies_us += due.elapsed().as_micros() as u64,
                Err(ApiCallError::Refused { detail, .. }) if detail.code == "at_capacity" => {}
                Err(error) => return Err(error).context("cannot create a room"),
            }
        }
        anyhow::Ok(latencies_us)
    };
    std::thread::scope(|scope| {
        let clients = (0..SERVER_COUNT).map(|index| cluster.get_api_client(index));
        let threads: Vec<_> = clients.map(|api| scope.spawn(move || create_rooms(api))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a caller panicked")).sum()
    })
}

/// Plays one room at 60 rendered frames a second, and returns the nanoseconds that each session takes for a frame.
/// The sessions run in turn, so only the first one finds the caches and branch predictors cold, as it would in a game.
fn measure_client(api: &ApiClient, request: &CreateRoomRequest) -> Result<Vec<Histogram<u64>>> {
    let (room, start, mut clients) = (api.create_room(request, None)?, Instant::now(), Vec::new());
    for (seat, token) in room.tokens.iter().enumerate() {
        let session = framelog_client::Session::new(token, SessionConfig::default(), [seat as u8; 32], 0)?;
        clients.push((session, BatchedUdpSocket::bind(([127, 0, 0, 1], 0).into())?));
    }
    let mut durations_ns = vec![Histogram::new(3)?; clients.len()];
    let (mut output, mut received) = (DatagramQueue::default(), Vec::new());
    for frame in 0..60 * PROBE_DURATION_S {
        std::thread::sleep((Duration::from_secs(frame.into()) / 60).saturating_sub(start.elapsed()));
        for (seat, (session, socket)) in clients.iter_mut().enumerate() {
            socket.receive(&mut |source, datagram| received.push((source, datagram.to_vec())))?;
            // Each seat changes its input ten times a second, so most frames have a rollback.
            let (input, frame_start) = (vec![((frame as usize + seat) / 6) as u8; request.input_bytes], Instant::now());
            let now_us = (frame_start - start).as_micros() as u64;
            received.iter_mut().for_each(|(source, datagram)| session.handle_datagram(now_us, *source, datagram));
            session.add_local_input(seat, &input)?;
            let report = session.advance(now_us);
            while session.poll_request().is_some() {}
            session.transmit(now_us, &mut output);
            if report.confirmed_frame_count > 0 {
                durations_ns[seat] += frame_start.elapsed().as_nanos() as u64;
            }
            socket.send(&output);
            output.clear();
            received.clear();
        }
    }
    api.end_room(&room.room_id)?;
    Ok(durations_ns)
}

fn measure_restart(cluster: &mut LocalCluster) -> Result<()> {
    cluster.kill_server(0);
    let start = Instant::now();
    cluster.start_server(0, Default::default())?;
    while !cluster.get_api_client(0).is_ready() {
        ensure!(start.elapsed() < Duration::from_secs(60), "server 0 is not ready: {}", cluster.read_log_tail(0));
        sleep_interruptibly(Duration::from_millis(5))?;
    }
    println!("restart until ready: {} ms", start.elapsed().as_millis());
    let log = std::fs::read_to_string(cluster.get_log_path(0))?;
    let replay_line = log.lines().rev().find_map(|line| line.split_once("replayed the WAL"));
    println!("WAL replay of one thread:{}", replay_line.context("the log reports no WAL replay")?.1);
    Ok(())
}
