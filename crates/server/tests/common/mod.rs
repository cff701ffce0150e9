//! Servers in this process, on real sockets and disks. Each has its own loopback IP address and the default ports.
#![allow(dead_code)]

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use framelog_client::{Request, RequestSource, SessionConfig, UdpSession};
use framelog_server::{DirectIo, IoFactory, ServeOptions};
use serde_json::{Value, json};
use tokio::sync::mpsc;

pub const API_KEY: &str = "api-key-for-the-tests";
pub const CLUSTER_SECRET: &str = "cluster-secret-for-the-tests";

const TIMEOUT: Duration = Duration::from_secs(30);

pub fn wait_until(description: &str, mut is_reached: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_reached() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(4));
    }
}

/// Returns the options of `count` servers that form one cluster.
pub fn build_options(count: u8, directory: &Path) -> Vec<ServeOptions> {
    let [first, second]: [u8; 2] = rand::random();
    build_options_in_subnet([128 | first, second], count, directory)
}

/// Like `build_options`, with the addresses from 127.`first`.`second`.1 up.
pub fn build_options_in_subnet([first, second]: [u8; 2], count: u8, directory: &Path) -> Vec<ServeOptions> {
    let get_ip = |index: u8| Ipv4Addr::new(127, first, second, index + 1);
    let build_server_options = |index| ServeOptions {
        id: Some(u32::from(index)),
        zone: Some(format!("zone-{}", index % 3)),
        listen: Some((get_ip(index), 7700).into()),
        api_listen: Some((get_ip(index), 7900).into()),
        seeds: Some((0..count).map(|seed_index| format!("{}:7800", get_ip(seed_index))).collect()),
        data_directory: Some(directory.join(index.to_string())),
        cluster_secret: Some(CLUSTER_SECRET.to_owned().into()),
        api_key: Some(API_KEY.to_owned().into()),
        max_rooms_per_thread: Some(100),
        ..ServeOptions::default()
    };
    (0..count).map(build_server_options).collect()
}

/// Gives the servers of `options` an empty marker directory. On one host, a fixture's second copy is an outdated disk.
#[must_use = "the directory is deleted with the result"]
pub fn move_to_new_host(options: &mut [ServeOptions]) -> tempfile::TempDir {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    options.iter_mut().for_each(|options| options.marker_directory = Some(directory.path().to_owned()));
    directory
}

pub struct Response {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub bytes: Vec<u8>,
    pub json: Value,
}

pub struct TestServer {
    url: String,
    stop_requests: mpsc::UnboundedSender<()>,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl TestServer {
    pub fn start(options: &ServeOptions) -> Self {
        Self::start_with_io(options, Arc::new(DirectIo))
    }

    pub fn start_with_io(options: &ServeOptions, io_factory: Arc<dyn IoFactory>) -> Self {
        let config = options.clone().resolve().unwrap();
        let (url, (stop_requests, mut receiver)) =
            (format!("http://{}", config.api_listen_address), mpsc::unbounded_channel());
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(framelog_server::serve(config, io_factory, async || _ = receiver.recv().await))
        });
        Self { url, stop_requests, thread: Some(thread) }
    }

    pub fn request_drain(&self) {
        self.stop_requests.send(()).unwrap();
    }

    pub fn has_exited(&self) -> bool {
        self.thread.as_ref().unwrap().is_finished()
    }

    /// Returns the text of the error with which the server ended, if any.
    pub fn wait_for_exit(mut self) -> Option<String> {
        wait_until("the server exits", || self.has_exited());
        self.thread.take().unwrap().join().unwrap().err().map(|error| format!("{error:#}"))
    }

    /// Returns `None` if the server does not accept the connection.
    pub fn try_call(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &str) -> Option<Response> {
        let agent = ureq::config::Config::builder().http_status_as_error(false).proxy(None).build().new_agent();
        let request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let (parts, mut body) = agent.run(request.body(body).unwrap()).ok()?.into_parts();
        let bytes = body.read_to_vec().unwrap();
        let json = serde_json::from_slice(&bytes).unwrap_or_default();
        Some(Response { status: parts.status.as_u16(), headers: parts.headers, bytes, json })
    }

    pub fn call(&self, method: &str, path: &str, body: &str) -> Response {
        self.try_call(method, path, &[("Authorization", &format!("Bearer {API_KEY}"))], body).unwrap()
    }

    pub fn wait_for_success(&self, path: &str) {
        wait_until(path, || self.try_call("GET", path, &[], "").is_some_and(|response| response.status == 200));
    }

    /// Creates a room of two seats with 4-byte inputs, and returns its path and its players.
    pub fn create_match(&self) -> (String, Vec<Player>) {
        let mut room = Value::Null;
        wait_until("a room is created", || {
            room = self
                .call("POST", "/v1/rooms", &json!({"seat_count": 2, "tick_hz": 120, "input_bytes": 4}).to_string())
                .json;
            room["error"].is_null()
        });
        let players = room["tokens"].as_array().unwrap().iter().map(Player::join).collect();
        (format!("/v1/rooms/{}", room["room_id"].as_str().unwrap()), players)
    }
}

impl Drop for TestServer {
    /// Two stop requests end the server without a drain.
    fn drop(&mut self) {
        (0..2).for_each(|_| _ = self.stop_requests.send(()));
        _ = self.thread.take().map(JoinHandle::join);
    }
}

pub fn start_cluster(options: &[ServeOptions]) -> Vec<TestServer> {
    let servers: Vec<_> = options.iter().map(TestServer::start).collect();
    servers.iter().for_each(|server| server.wait_for_success("/readyz"));
    servers
}

pub struct Player {
    pub session: UdpSession,
    pub confirmed_frames: Vec<Vec<u8>>,
}

impl Player {
    pub fn join(token: &Value) -> Self {
        Self {
            session: UdpSession::connect(token.as_str().unwrap(), SessionConfig::default()).unwrap(),
            confirmed_frames: Vec::new(),
        }
    }

    fn advance(&mut self) {
        for seat in self.session.get_local_seats().iter() {
            self.session.add_local_input(seat, &rand::random::<[u8; 4]>()).unwrap();
        }
        self.session.advance();
        while let Some(request) = self.session.poll_request() {
            if let Request::ConfirmFrame { inputs, .. } = request {
                self.confirmed_frames.push(inputs.get_bytes().to_vec());
            }
        }
    }
}

pub fn play_until(description: &str, players: &mut [Player], mut is_reached: impl FnMut(&[Player]) -> bool) {
    wait_until(description, || {
        players.iter_mut().for_each(Player::advance);
        is_reached(players)
    });
}

/// Plays until everyone has `frame_count` more frames, and checks that their histories agree.
pub fn play_frames(players: &mut [Player], frame_count: usize) {
    let expected_count = players.iter().map(|player| player.confirmed_frames.len()).max().unwrap() + frame_count;
    play_until("frames are confirmed", players, |players| {
        players.iter().all(|player| player.confirmed_frames.len() >= expected_count)
    });
    assert!(
        players
            .iter()
            .all(|player| player.confirmed_frames[..expected_count] == players[0].confirmed_frames[..expected_count])
    );
}

/// Returns the value of the metric `name` for each thread of `server`, or no value while its API does not answer.
pub fn get_thread_metrics(server: &TestServer, name: &str) -> Vec<f64> {
    let bytes = server.try_call("GET", "/metrics", &[], "").map(|response| response.bytes).unwrap_or_default();
    let get_value = |line: &str| line.strip_prefix(name)?.strip_prefix('{')?.rsplit(' ').next()?.parse().ok();
    String::from_utf8(bytes).unwrap().lines().filter_map(get_value).collect()
}

/// Starts a cluster of three threads per server, and returns it with the paths of 12 rooms that all servers have archived.
pub fn start_cluster_with_ended_rooms(options: &mut [ServeOptions]) -> (Vec<TestServer>, Vec<String>) {
    options.iter_mut().for_each(|options| options.threads = Some(3));
    let servers = start_cluster(options);
    let paths: Vec<_> = (0..12).map(|_| servers[0].create_match().0).collect();
    let end_room =
        |path| wait_until("the room ends", || servers[0].call("POST", &format!("{path}/end"), "{}").status == 200);
    std::thread::scope(|scope| paths.iter().for_each(|path| _ = scope.spawn(move || end_room(path))));
    let count_records =
        || servers.iter().flat_map(|server| get_thread_metrics(server, "framelog_archived_rooms")).sum::<f64>();
    wait_until("all replicas have the end", || count_records() == 3.0 * paths.len() as f64);
    (servers, paths)
}
