//! What a server does before its first turn.

mod common;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use common::{TestServer, build_options, wait_until};
use framelog_fs::{DiskSpace, File, FileSystem, RealFileSystem};
use framelog_net::{DatagramSocket, RECEIVE_BATCH_SIZE};
use framelog_protocol::{DatagramQueue, PacketKind, UPSTREAM_OVERHEAD_BYTES};
use framelog_server::{IoFactory, SocketRole};

/// The connections of a full node: three replicas of four players for each of the 100 rooms that it may lead.
const CONNECTION_COUNT: usize = 1200;

#[derive(Default)]
struct Traffic {
    received_count: usize,
    notice_count: usize,
    notice_count_at_first_turn: Option<usize>,
}

#[derive(Default)]
struct MockNetwork(Arc<Mutex<Traffic>>);

/// The client socket starts with one datagram of each connection in its buffer.
struct MockSocket {
    role: SocketRole,
    address: SocketAddr,
    traffic: Arc<Mutex<Traffic>>,
}

impl IoFactory for MockNetwork {
    fn wrap_socket(&self, _: u16, role: SocketRole, socket: Box<dyn DatagramSocket>) -> Box<dyn DatagramSocket> {
        Box::new(MockSocket { role, address: socket.get_local_address(), traffic: self.0.clone() })
    }
}

impl DatagramSocket for MockSocket {
    fn receive(&mut self, handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        let traffic = &mut *self.traffic.lock().unwrap();
        if self.role == SocketRole::Peer {
            traffic.notice_count_at_first_turn.get_or_insert(traffic.notice_count);
            return Ok(false);
        }
        for _ in 0..RECEIVE_BATCH_SIZE.min(CONNECTION_COUNT - traffic.received_count) {
            traffic.received_count += 1;
            handle_datagram(self.address, &mut [PacketKind::Upstream as u8; UPSTREAM_OVERHEAD_BYTES]);
        }
        Ok(traffic.received_count < CONNECTION_COUNT)
    }

    fn send(&mut self, datagrams: &DatagramQueue) -> usize {
        let is_notice = |datagram| PacketKind::from_datagram(datagram) == Some(PacketKind::UnknownConnection);
        let notice_count = datagrams.iter().filter(|(_, datagram)| is_notice(datagram)).count();
        self.traffic.lock().unwrap().notice_count += notice_count;
        0
    }

    fn get_local_address(&self) -> SocketAddr {
        self.address
    }

    fn get_poll_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }
}

#[test]
fn every_waiting_client_is_told_to_reconnect_before_the_first_turn() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MockNetwork::default()));
    let _server = TestServer::start_with_io(&build_options(1, directory.path())[0], network.clone());
    let get_notice_count = || network.0.lock().unwrap().notice_count_at_first_turn;
    wait_until("the first turn runs", || get_notice_count().is_some());
    assert_eq!(get_notice_count(), Some(CONNECTION_COUNT));
}

/// A disk on which no file whose name contains `name_part` can be created until `has_space` is set.
#[derive(Debug, Default)]
struct FullDisk {
    name_part: &'static str,
    has_space: AtomicBool,
    is_reported_as_full: bool,
    unreadable_directory: Option<std::path::PathBuf>,
    refusal_count: AtomicUsize,
}

impl FileSystem for FullDisk {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        if !self.has_space.load(Relaxed) && path.file_name().unwrap().to_str().unwrap().contains(self.name_part) {
            self.refusal_count.fetch_add(1, Relaxed);
            return Err(io::ErrorKind::StorageFull.into());
        }
        RealFileSystem.create_file(path)
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        RealFileSystem.open_file(path)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        RealFileSystem.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        RealFileSystem.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        RealFileSystem.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        RealFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        if self.unreadable_directory.as_deref() == Some(path) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        RealFileSystem.sync_directory(path)
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let space = RealFileSystem.get_disk_space(path)?;
        let is_full = self.is_reported_as_full && !self.has_space.load(Relaxed);
        Ok(DiskSpace { available_bytes: if is_full { 0 } else { space.available_bytes }, ..space })
    }
}

struct FullDiskIo(Arc<FullDisk>);

impl IoFactory for FullDiskIo {
    fn get_file_system(&self) -> Arc<dyn FileSystem> {
        self.0.clone()
    }
}

#[test]
fn a_start_on_a_full_disk_waits_for_space_and_is_healthy_while_it_restores() {
    for (has_layout_1, name_part) in [(false, "identity"), (true, "identity"), (true, ".wal"), (true, ".pack")] {
        let (directory, disk) = (tempfile::tempdir().unwrap(), Arc::new(FullDisk { name_part, ..FullDisk::default() }));
        if has_layout_1 {
            let status =
                Command::new("cp").args(["-R", "tests/fixtures/402d2b3/data/0"]).arg(directory.path()).status();
            assert!(status.unwrap().success());
        }
        let server =
            TestServer::start_with_io(&build_options(1, directory.path())[0], Arc::new(FullDiskIo(disk.clone())));
        wait_until("the write is repeated", || disk.refusal_count.load(Relaxed) >= 4 || server.has_exited());
        assert!(!server.has_exited(), "{name_part}: {:?}", server.wait_for_exit());
        if name_part != "identity" {
            server.wait_for_success("/healthz");
        }
        disk.has_space.store(true, Relaxed);
        server.wait_for_success("/metrics");
        let metrics = String::from_utf8(server.call("GET", "/metrics", "").bytes).unwrap();
        assert_eq!(metrics.contains("framelog_archived_rooms{thread=\"0\"} 2"), has_layout_1, "{name_part}");
        assert_eq!(metrics.contains("framelog_live_replicas{thread=\"0\"} 0"), !has_layout_1, "{name_part}");
    }
}

#[test]
fn a_start_with_fewer_threads_on_a_full_disk_waits_for_space() {
    for has_records in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let mut options = build_options(3, directory.path());
        let (servers, paths) = common::start_cluster_with_ended_rooms(&mut options);
        drop(servers);
        if !has_records {
            std::fs::remove_dir_all(options[0].data_directory.as_ref().unwrap().join("replays")).unwrap();
        }
        options[0].threads = Some(1);
        let disk = Arc::new(FullDisk { name_part: ".pack", ..FullDisk::default() });
        let server = TestServer::start_with_io(&options[0], Arc::new(FullDiskIo(disk.clone())));
        // Without records, a write is repeated once a second, and other errors end the start after 5 s.
        wait_until("the write is repeated", || disk.refusal_count.load(Relaxed) >= 8 || server.has_exited());
        assert!(!server.has_exited(), "has_records = {has_records}: {:?}", server.wait_for_exit());
        server.wait_for_success("/healthz");
        disk.has_space.store(true, Relaxed);
        let get_record_counts = || common::get_thread_metrics(&server, "framelog_archived_rooms");
        wait_until("each room has a record", || get_record_counts() == [paths.len() as f64]);
    }
}

#[test]
fn a_thread_that_is_removed_and_restored_refuses_no_player_of_its_ended_rooms() {
    const ROOM_COUNT: usize = 16;
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.threads = Some(2));
    let mut servers = common::start_cluster(&options);
    let request = r#"{"seat_count": 2, "tick_hz": 20, "input_bytes": 4, "reconnect_window_ms": 600000}"#;
    let call_until_success = |path: &str, body| {
        let mut reply = serde_json::Value::Null;
        wait_until(path, || {
            reply = servers[0].call("POST", path, body).json;
            reply["error"].is_null()
        });
        reply
    };
    let rooms = [(); ROOM_COUNT].map(|()| call_until_success("/v1/rooms", request));
    let join_rooms = || {
        let tokens = rooms.iter().flat_map(|room| room["tokens"].as_array().unwrap());
        let mut players = Vec::from_iter(tokens.map(common::Player::join));
        common::play_until("each player has a frame", &mut players, |players| {
            players.iter().all(|player| !player.confirmed_frames.is_empty())
        });
        players
    };
    let _silent_players = join_rooms();
    std::thread::scope(|scope| {
        for room in &rooms {
            scope.spawn(|| call_until_success(&format!("/v1/rooms/{}/end", room["room_id"].as_str().unwrap()), "{}"));
        }
    });
    for thread_count in [1, 2] {
        let server = servers.pop().unwrap();
        server.request_drain();
        assert_eq!(server.wait_for_exit(), None);
        options[2].threads = Some(thread_count);
        servers.extend(common::start_cluster(&options[2..]));
    }
    join_rooms();
}

#[test]
fn a_start_that_waits_for_space_ends_on_a_drain_request() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FullDisk { name_part: ".wal", is_reported_as_full: true, ..FullDisk::default() });
    let server = TestServer::start_with_io(&build_options(1, directory.path())[0], Arc::new(FullDiskIo(disk.clone())));
    wait_until("the write is repeated", || disk.refusal_count.load(Relaxed) >= 2);
    server.request_drain();
    assert!(server.wait_for_exit().unwrap().contains("--data-directory was full"));
}

#[test]
fn a_first_start_needs_no_read_permission_for_the_parent_of_the_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("0")).unwrap();
    let unreadable_directory = Some(directory.path().canonicalize().unwrap());
    let disk = Arc::new(FullDisk { has_space: true.into(), unreadable_directory, ..FullDisk::default() });
    TestServer::start_with_io(&build_options(1, directory.path())[0], Arc::new(FullDiskIo(disk)))
        .wait_for_success("/metrics");
}

#[test]
fn a_server_without_an_id_draws_one_and_keeps_it_with_its_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = build_options(3, directory.path());
    options.iter_mut().for_each(|options| options.id = None);
    let mut servers = common::start_cluster(&options);
    let get_id = |server: &TestServer| {
        server.wait_for_success("/readyz");
        server.call("GET", "/v1/status", "").json["server_id"].as_u64().unwrap()
    };
    let server_ids = Vec::from_iter(servers.iter().map(get_id));
    assert_eq!(std::collections::BTreeSet::from_iter(&server_ids).len(), 3);
    servers.pop();
    assert_eq!(get_id(&TestServer::start(&options[2])), server_ids[2]);
    options[2].data_directory = Some(directory.path().join("empty"));
    assert!(!server_ids.contains(&options[2].clone().resolve().unwrap().server_id.0.into()));
}
