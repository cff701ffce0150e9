//! A room's segments over HTTP, directly and through nginx.

mod common;

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use common::{Player, Response, TestServer, build_options, play_frames, play_until, start_cluster, wait_until};
use framelog_client::{ReplaySession, Request, RequestSource, SessionConfig, UdpSession};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

const AUDIENCE_TIMEOUT: Duration = Duration::from_secs(300);

/// Repeats a request with the API key while its status is 503.
fn call_api(server: &TestServer, method: &str, path: &str, body: &Value) -> Response {
    let mut response = None;
    wait_until(path, || response.insert(server.call(method, path, &body.to_string())).status != 503);
    response.unwrap()
}

fn create_segment_path(server: &TestServer, room_path: &str, delay_ms: u32) -> String {
    let response = call_api(server, "POST", &format!("{room_path}/spectator-tokens"), &json!({"delay_ms": delay_ms}));
    response.json["segment_path"].as_str().unwrap().to_owned()
}

/// Sends no key, and repeats the request while its status is 503.
fn fetch_path(server: &TestServer, path: &str) -> Response {
    let mut response = None;
    wait_until(path, || response.insert(server.try_call("GET", path, &[], "").unwrap()).status != 503);
    response.unwrap()
}

fn fetch_segment(server: &TestServer, segment_path: &str, index: u32) -> Vec<u8> {
    let mut response = None;
    wait_until("the segment is ready", || {
        response.insert(fetch_path(server, &format!("{segment_path}{index}"))).status == 200
    });
    let Response { headers, bytes, .. } = response.unwrap();
    assert_eq!(headers["cache-control"], "public, max-age=31536000, immutable");
    assert_eq!(headers["access-control-allow-origin"], "*");
    bytes
}

#[track_caller]
fn assert_refused(server: &TestServer, path: &str, expected_code: &str) {
    let response = fetch_path(server, path);
    assert_eq!((response.status, &response.json["error"]["code"]), (404, &json!(expected_code)), "{path}");
    assert_eq!(response.headers["cache-control"], "public, max-age=1");
}

/// Returns the inputs of the frames that `replay` has not played yet.
fn play_replay(replay: &mut ReplaySession) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    while replay.advance(u32::MAX).new_frame_count > 0 {
        while let Some(request) = replay.poll_request() {
            if let Request::ConfirmFrame { inputs, .. } = request {
                frames.push(inputs.get_bytes().to_vec());
            }
        }
    }
    frames
}

#[test]
fn segments_need_no_key_keep_their_delay_and_never_change() {
    let directory = tempfile::tempdir().unwrap();
    let options = build_options(3, directory.path());
    let mut servers = start_cluster(&options);
    let (room_path, mut players) = servers[0].create_match();
    let [path, short_path, long_path] =
        [0, 500, 3_600_000].map(|delay_ms| create_segment_path(&servers[0], &room_path, delay_ms));
    assert_eq!(create_segment_path(&servers[1], &room_path, 0), path);
    play_frames(&mut players, 600);
    let segments = [0, 1].map(|index| fetch_segment(&servers[0], &path, index));
    let assert_segments = |server: &TestServer| {
        assert_eq!([0, 1].map(|index| fetch_segment(server, &short_path, index)), segments);
        assert_refused(server, &format!("{long_path}0"), "segment_not_ready");
    };
    servers.iter().for_each(assert_segments);
    assert_refused(&servers[0], &format!("{path}{}", u32::MAX), "segment_not_ready");
    let other_room_path = path.replace(room_path.rsplit('/').next().unwrap(), "0000000000000001");
    let uppercase_path = path.to_uppercase().replace("SEGMENTS", "segments");
    for path in [
        long_path.replace("/3600000/", "/0/"),
        other_room_path,
        uppercase_path,
        format!("{path}0"),
        format!("{path}0?"),
    ] {
        assert_refused(&servers[0], &format!("{path}0"), "unknown_path");
    }

    let leader_id = call_api(&servers[0], "GET", &room_path, &json!({})).json["leader"]["server_id"].take();
    drop(servers.remove(leader_id.as_u64().unwrap() as usize));
    play_frames(&mut players, 120);
    servers.iter().for_each(assert_segments);
    call_api(&servers[0], "POST", &format!("{room_path}/end"), &json!({}));
    play_until("the players have the end", &mut players, |players: &[Player]| players[0].session.is_closed());
    drop(servers);
    let servers = start_cluster(&options);
    servers.iter().for_each(assert_segments);

    let (mut replay, mut segment_count) = (ReplaySession::from_first_segment(&segments[0]).unwrap(), 1);
    while let Some(index) = replay.get_next_segment_index() {
        replay.append_segment(&fetch_segment(&servers[index as usize % 3], &short_path, index)).unwrap();
        segment_count += 1;
    }
    assert!(play_replay(&mut replay) == players[0].confirmed_frames && replay.has_ended());
    assert_refused(&servers[0], &format!("{path}{segment_count}"), "segment_not_found");
}

/// A cache with the configuration in `deploy/`. It logs each request that it passes to a server.
struct Nginx(Child);

impl Nginx {
    fn start(directory: &Path, address: SocketAddr, api_address: SocketAddr) -> Self {
        let site = std::fs::read_to_string("../../deploy/nginx-segments.conf").unwrap();
        let site = site.replace("/var/cache/framelog", "cache").replace("127.0.0.1:7900", &api_address.to_string());
        let site = site.replace("listen 8080", &format!("listen {address}"));
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {name};"))
            .concat();
        let configuration = format!(
            "daemon off; master_process off; user root; pid nginx.pid; events {{ worker_connections 16384; }}
             http {{ {temporary_paths} log_format fetch '$upstream_status $uri';
             access_log fetches.log fetch if=$upstream_addr; {site} }}"
        );
        std::fs::write(directory.join("nginx.conf"), configuration).unwrap();
        let command = Command::new("nginx").args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(directory).spawn();
        let nginx = Self(command.expect("nginx must be on PATH; .ci/install installs it"));
        wait_until("nginx listens", || TcpStream::connect(address).is_ok());
        nginx
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Returns the body if the status is 200. A client's pool could open more connections than the process has descriptors.
async fn fetch_body(connection: &mut BufReader<tokio::net::TcpStream>, path: &str) -> io::Result<Option<Vec<u8>>> {
    connection.write_all(format!("GET {path} HTTP/1.1\r\nHost: cache\r\n\r\n").as_bytes()).await?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if connection.read_line(&mut head).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let byte_count = head.lines().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    let mut body = vec![0; byte_count.expect("each response has a length")];
    connection.read_exact(&mut body).await?;
    Ok(head.starts_with("HTTP/1.1 200").then_some(body))
}

/// Follows a room to its end on one connection at a time. Returns the number of its segments and the inputs of its frames.
async fn watch_room(address: SocketAddr, segment_path: String) -> (u32, Vec<u8>) {
    let mut connection = None;
    let mut fetch_segment = async |index: u32| loop {
        if connection.is_none() {
            connection = tokio::net::TcpStream::connect(address).await.ok().map(BufReader::new);
        }
        if let Some(stream) = &mut connection {
            match fetch_body(stream, &format!("{segment_path}{index}")).await {
                Ok(Some(body)) => return body,
                Ok(None) => {}
                Err(_) => connection = None,
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let (mut replay, mut segment_count) = (ReplaySession::from_first_segment(&fetch_segment(0).await).unwrap(), 1);
    let mut inputs = play_replay(&mut replay).concat();
    while let Some(index) = replay.get_next_segment_index() {
        replay.append_segment(&fetch_segment(index).await).unwrap();
        inputs.extend(play_replay(&mut replay).concat());
        segment_count += 1;
    }
    (segment_count, inputs)
}

/// Plays a match to its end, and returns how many steps had each rollback depth.
fn play_match(tokens: &[Value]) -> BTreeMap<u32, u32> {
    let connect = |token: &Value| UdpSession::connect(token.as_str().unwrap(), SessionConfig::default()).unwrap();
    let (mut sessions, mut depth_counts, start) =
        (Vec::from_iter(tokens.iter().map(connect)), BTreeMap::new(), Instant::now());
    while !sessions.iter().all(|session| session.is_closed()) {
        assert!(start.elapsed() < AUDIENCE_TIMEOUT, "the match has not ended");
        for (seat, session) in sessions.iter_mut().enumerate() {
            _ = session.add_local_input(seat, &[rand::random()]);
            let report = session.advance();
            *depth_counts.entry(report.rollback_depth_frames).or_default() +=
                u32::from(report.rollback_depth_frames > 0);
            while session.poll_request().is_some() {}
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    depth_counts.remove(&0);
    depth_counts
}

/// `FRAMELOG_VIEWER_COUNT` changes the audience, for a comparison of the rollback depths that this test prints.
#[test]
#[ignore = "needs nginx, and opens 10,000 connections"]
fn ten_thousand_viewers_behind_nginx_cause_one_fetch_of_each_segment() {
    let viewer_count: usize = std::env::var("FRAMELOG_VIEWER_COUNT").map_or(10_000, |text| text.parse().unwrap());
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (directory, nginx_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let options = build_options(3, directory.path());
    let (servers, api_address) = (start_cluster(&options), options[0].api_listen.unwrap());
    let address = SocketAddr::new(api_address.ip(), 8080);
    let _nginx = Nginx::start(nginx_directory.path(), address, api_address);
    let body = json!({"seat_count": 4, "tick_hz": 60, "input_bytes": 1, "frame_limit": 900});
    let room = call_api(&servers[0], "POST", "/v1/rooms", &body).json;
    let room_path = format!("/v1/rooms/{}", room["room_id"].as_str().unwrap());
    let segment_path = create_segment_path(&servers[1], &room_path, 1000);

    let log_path = nginx_directory.path().join("fetches.log");
    let read_log = move || std::fs::read_to_string(&log_path).unwrap();
    let players = std::thread::spawn({
        let read_log = read_log.clone();
        move || {
            wait_until("the cache has an error for segment 0, which it must replace", || !read_log().is_empty());
            play_match(room["tokens"].as_array().unwrap())
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let results = tokio::task::LocalSet::new().block_on(&runtime, async {
        let viewers = (0..viewer_count).map(|_| tokio::task::spawn_local(watch_room(address, segment_path.clone())));
        tokio::time::timeout(AUDIENCE_TIMEOUT, futures_util::future::try_join_all(viewers)).await.unwrap().unwrap()
    });
    println!("steps by rollback depth with {viewer_count} viewers: {:?}", players.join().unwrap());

    let file = call_api(&servers[2], "GET", &format!("{room_path}/replay"), &json!({})).bytes;
    let (segment_count, expected_inputs) =
        (results[0].0, play_replay(&mut ReplaySession::new(&file).unwrap()).concat());
    assert!(results.iter().all(|(count, inputs)| *count == segment_count && *inputs == expected_inputs));
    let log = read_log();
    let count_fetches =
        |index| log.lines().filter(|line| line.ends_with(&format!("200 {segment_path}{index}"))).count();
    assert!((0..segment_count).all(|index| count_fetches(index) == 1), "{log}");
    println!("{segment_count} segments took {} requests to a server", log.lines().count());
}
