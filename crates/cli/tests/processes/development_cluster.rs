//! `framelog cluster` with an impaired network, `framelog room create` and `framelog probe`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use framelog_client::{Feature, RequestSource, UdpSession};
use framelog_protocol::{decode_pong, encode_ping, encode_pong};
use framelog_runner::ChildProcess;

use crate::support::{PROGRAM, wait_until};

struct Cluster {
    _process: ChildProcess,
    _directory: tempfile::TempDir,
    /// The arguments of the `framelog room create` line that it has printed.
    create_arguments: Vec<String>,
    /// Server 0's address for players.
    client_address: String,
}

impl Cluster {
    fn start(flags: &str) -> Self {
        let (mut command, directory) = (Command::new(PROGRAM), tempfile::tempdir().unwrap());
        command.arg("cluster").args(flags.split_whitespace()).env("TMPDIR", directory.path()).stdout(Stdio::piped());
        let mut process = ChildProcess::spawn(command, &[]).unwrap();
        let lines = BufReader::new(process.take_stdout().unwrap()).lines().map(Result::unwrap);
        let lines = Vec::from_iter(lines.take_while(|line| !line.contains("Ctrl-C")));
        let arguments = lines.iter().find_map(|line| line.strip_prefix("framelog ")).unwrap();
        let create_arguments = arguments.split_whitespace().map(String::from).collect();
        let row = lines.iter().find(|line| line.starts_with("0 ")).unwrap();
        let client_address = row.split_whitespace().nth(3).unwrap().into();
        Self { _process: process, _directory: directory, create_arguments, client_address }
    }

    fn create_room(&self, flags: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        // The key of the command line takes precedence.
        command.env("FRAMELOG_API_KEY_FILE", "/missing");
        command.args(&self.create_arguments).args(flags.split_whitespace()).output().unwrap()
    }
}

#[test]
fn printed_tokens_play_behind_the_added_delay_and_loss() {
    let cluster = Cluster::start("--rtt-ms 120 --jitter-ms 20 --loss-percent 20");
    let output = cluster.create_room("--seat-count 1 --input-bytes 3 --features seat_stats,commands --metadata ring");
    let tokens = String::from_utf8(output.stdout).unwrap();
    assert_eq!(tokens.lines().count(), 1, "{}", String::from_utf8_lossy(&output.stderr));
    let mut session = UdpSession::connect(&tokens, Default::default()).unwrap();
    assert_eq!(session.get_settings().features, [Feature::SeatStats, Feature::Commands].into());
    wait_until("the player has measured the delay and the loss", || {
        session.advance();
        while session.poll_request().is_some() {}
        session.get_seat_stats(0).is_some_and(|stats| stats.rtt_ms >= 120 && stats.loss_percent >= 5)
    });
    assert_eq!((session.get_settings().input_bytes, session.get_metadata()), (3, Some("ring")));

    for (flags, expected_text) in [("--seat-count 17", "seat_count must be"), ("--features chat", "ready_signal")] {
        let output = cluster.create_room(flags);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && message.contains(expected_text), "{flags}: {message}");
    }
}

#[test]
fn impairments_out_of_range_are_refused() {
    for flag in ["--loss-percent=101", "--loss-percent=NaN", "--loss-percent=-1", "--rtt-ms=5001", "--jitter-ms=-1"] {
        let output = Command::new(PROGRAM).args(["cluster", flag]).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && message.contains(flag.split('=').next().unwrap()), "{message}");
    }
}

#[test]
fn only_a_whole_ping_is_answered_and_with_fewer_bytes() {
    let (cluster, socket) = (Cluster::start(""), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.connect(&cluster.client_address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let ping = encode_ping(1);
    (1..ping.len()).for_each(|byte_count| _ = socket.send(&ping[..byte_count]).unwrap());
    socket.send(&encode_pong(&ping).unwrap()).unwrap();
    socket.send(&encode_ping(2)).unwrap();
    let mut buffer = [0; 100];
    let byte_count = socket.recv(&mut buffer).unwrap();
    assert!(byte_count < ping.len(), "byte_count={byte_count}");
    assert_eq!(decode_pong(&buffer[..byte_count]), Ok(2));
}

#[test]
#[ignore = "asserts a limit on real time"]
fn timed_clusters_behind_20_80_and_150_ms_are_ranked_within_a_second() {
    let clusters =
        [150, 20, 80].map(|rtt_ms| Cluster::start(&format!("--rtt-ms {rtt_ms} --jitter-ms 10 --loss-percent 5")));
    let [far, near, middle] = clusters.each_ref().map(|cluster| cluster.client_address.as_str());
    let start = Instant::now();
    let output = Command::new(PROGRAM).args(["probe", far, near, middle]).output().unwrap();
    let (duration, text) = (start.elapsed(), String::from_utf8(output.stdout).unwrap());
    println!("{text}in {duration:?}");
    assert!(output.status.success() && duration < Duration::from_secs(1), "{duration:?}");
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split_whitespace())));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[0])), [near, middle, far]);
    for (row, min_rtt_ms) in rows.iter().zip([20.0, 80.0, 150.0]) {
        assert!((min_rtt_ms..min_rtt_ms + 15.0).contains(&row[1].parse::<f64>().unwrap()), "{text}");
    }
}
