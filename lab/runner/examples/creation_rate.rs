//! Creates rooms with keys at a fixed rate on twelve real servers, and kills the registry's leader halfway.
//!
//! Usage: `creation_rate FRAMELOG [CREATIONS_PER_S [DURATION_S [THREADS_PER_SERVER [MATCH_S]]]]`
//!
//! Standard error gets the servers' metrics. Their logs are kept in `LOG_DIRECTORY`, if that variable is set.
//! A latency runs from the request's scheduled time. A request whose connection fails is repeated on the next server.
//! Each room has one seat at 1 Hz. Nobody joins, so it starts after a second. It ends `MATCH_S` later, by default 1, or when its
//! seat expires after 20 s, and is archived during the run.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use framelog_runner::{ApiCallError, ApiClient, ClusterOptions, LocalCluster};
use framelog_server::api::CreateRoomRequest;

const SERVER_COUNT: usize = 12;
/// Each has one connection. They last for the requests of 0.3 s, and fit the connection limits of eleven servers.
const CALLER_COUNT: usize = 2400;
const REPEATED_KEY_INTERVAL: usize = 100;
const METRIC_NAMES: [&str; 10] = [
    "created_rooms_total",
    "live_replicas",
    "leaderless_rooms",
    "ended_rooms",
    "overloaded",
    "unhealthy",
    "suspicions_total",
    "leadership_transfers_total",
    "turn_duration_seconds_sum",
    "peer_sent_datagrams_total",
];

struct Sample {
    index: u32,
    latency: Duration,
    /// The room's id, or the error's code.
    result: Result<String, String>,
}

/// Moves `server` on while connections fail.
fn create_room(clients: &[ApiClient], server: &mut usize, index: u32, match_s: u32) -> Result<String, String> {
    let request = CreateRoomRequest {
        seat_count: 1,
        tick_hz: 1,
        input_bytes: 8,
        join_timeout_ms: Some(1000),
        frame_limit: Some(match_s),
        ..CreateRoomRequest::default()
    };
    for _ in 0..3 {
        match clients[*server].create_room(&request, Some(&format!("match-{index}"))) {
            Ok(room) => return Ok(room.room_id),
            Err(ApiCallError::Refused { detail, .. }) => return Err(detail.code),
            Err(ApiCallError::Transport(_)) => {
                *server = (*server + 1 + index as usize % (SERVER_COUNT - 1)) % SERVER_COUNT
            }
        }
    }
    Err("connection_failed".to_owned())
}

fn create_clients(cluster: &LocalCluster) -> Vec<ApiClient> {
    (0..SERVER_COUNT)
        .map(|server| ApiClient::with_timeout(cluster.get_api_address(server), cluster.get_api_key(), None))
        .collect()
}

/// Prints the sums of [`METRIC_NAMES`] over the servers that answer, once a second.
fn print_metrics(clients: &[ApiClient], start: Instant, duration_s: u32) {
    eprintln!("s {}", METRIC_NAMES.join(" "));
    for second in 0..duration_s {
        std::thread::sleep((start + Duration::from_secs(second.into())).saturating_duration_since(Instant::now()));
        let text = String::from_iter(clients.iter().filter_map(|client| client.fetch_metrics().ok()));
        let sum_metric = |name: &str| {
            let lines = text.lines().filter_map(|line| line.strip_prefix("framelog_")?.strip_prefix(name));
            let values = lines.filter(|rest| rest.starts_with(['{', ' '])).filter_map(|rest| rest.rsplit(' ').next());
            format!("{:.0}", values.filter_map(|value| value.parse::<f64>().ok()).sum::<f64>())
        };
        eprintln!("{} {}", start.elapsed().as_secs(), METRIC_NAMES.map(sum_metric).join(" "));
        if start.elapsed().as_secs() >= duration_s.into() {
            return;
        }
    }
}

fn print_latencies(name: &str, samples: &[Sample]) {
    let mut latencies = Vec::from_iter(samples.iter().map(|sample| sample.latency));
    latencies.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3);
    let mut failures = BTreeMap::new();
    samples
        .iter()
        .filter_map(|sample| sample.result.as_ref().err())
        .for_each(|code| *failures.entry(code).or_insert(0) += 1);
    println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, maximum {max:.1} ms, failures {failures:?}");
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let program = arguments.get(1).context("expected the path of the framelog binary")?;
    let parse_argument = |index: usize, default| arguments.get(index).map_or(Ok(default), |text| text.parse::<u32>());
    let (rate_per_s, duration_s) = (parse_argument(2, 8300)?, parse_argument(3, 60)?);
    let match_s = parse_argument(5, 1)?;
    let mut cluster = LocalCluster::start(ClusterOptions {
        thread_count: parse_argument(4, 2)?.try_into()?,
        server_arguments: vec!["--max-rooms-per-thread=5000".to_owned()],
        log_directory: std::env::var_os("LOG_DIRECTORY").map(Into::into),
        ..ClusterOptions::new(program, SERVER_COUNT)
    })?;
    let metrics = cluster.get_api_client(0).fetch_metrics()?;
    // A release without a registry loses its first server.
    let leader_id = metrics.lines().find_map(|line| line.strip_prefix("framelog_registry_leader_id "));
    let victim = leader_id.map(str::parse::<usize>).transpose()?;
    let (next_index, start) = (&AtomicU32::new(0), Instant::now() + Duration::from_secs(2));
    let run_caller = |clients: Vec<ApiClient>, mut server: usize| {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        let samples = indices.take_while(|index| *index < rate_per_s * duration_s).map(|index| {
            let due = start + Duration::from_secs(index.into()) / rate_per_s;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            // An overloaded cluster must not prolong the run without end.
            let is_overdue = due.elapsed() > Duration::from_secs(5);
            let result = if is_overdue {
                Err("not_sent".to_owned())
            } else {
                create_room(&clients, &mut server, index, match_s)
            };
            Sample { index, result, latency: due.elapsed() }
        });
        Vec::from_iter(samples)
    };
    let mut samples: Vec<Sample> = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..CALLER_COUNT).map(|caller| {
            let clients = create_clients(&cluster);
            scope.spawn(move || run_caller(clients, caller % SERVER_COUNT))
        }));
        let clients = create_clients(&cluster);
        scope.spawn(move || print_metrics(&clients, start, duration_s));
        std::thread::sleep(
            (start + Duration::from_secs(duration_s.into()) / 2).saturating_duration_since(Instant::now()),
        );
        cluster.kill_server(victim.unwrap_or(0));
        callers.into_iter().flat_map(|caller| caller.join().expect("a caller does not panic")).collect()
    });
    let cpu_time_us: u64 =
        (0..SERVER_COUNT).filter_map(|server| cluster.read_usage(server)).map(|usage| usage.cpu_time_us).sum();
    samples.sort_unstable_by_key(|sample| sample.index);
    for (index, samples) in samples.chunks(5 * rate_per_s as usize).enumerate() {
        print_latencies(&format!("from {} s", 5 * index), samples);
    }
    let (clients, mut server) = (create_clients(&cluster), 0);
    let repeated = samples.iter().step_by(REPEATED_KEY_INTERVAL).filter(|sample| sample.result.is_ok());
    let results = Vec::from_iter(
        repeated.map(|sample| (create_room(&clients, &mut server, sample.index, match_s), &sample.result)),
    );
    let second_room_count = results.iter().filter(|(second, first)| second.is_ok() && second != *first).count();
    let refusal_count = results.iter().filter(|(second, _)| second.is_err()).count();
    println!("{} repeated keys: {second_room_count} second rooms, {refusal_count} refusals", results.len());
    println!(
        "the killed leader was {victim:?}; the others used {:.1} cores",
        cpu_time_us as f64 / 1e6 / f64::from(duration_s)
    );
    print_latencies(&format!("{rate_per_s} a second for {duration_s} s"), &samples);
    Ok(())
}
