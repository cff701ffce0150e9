//! A room whose older entries are in history files, with real clients, disks and faults.

use std::hash::{DefaultHasher, Hasher};
use std::path::PathBuf;
use std::time::Duration;

use framelog_client::{Request, RequestSource, SeatInput, SessionConfig, UdpSession};
use framelog_protocol::Replay;
use framelog_runner::{ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::CreateRoomResponse;

use crate::support::{PROGRAM, wait_until};

const SEAT_COUNT: usize = 8;
const INPUT_BYTES: usize = 128;

/// A game whose state is a hash of the confirmed inputs. All its inputs change in every frame.
struct Client {
    session: UdpSession,
    frame: u32,
    confirmed_frame_count: u32,
    hasher: DefaultHasher,
}

impl Client {
    fn connect(token: &str) -> Self {
        let session = UdpSession::connect(token, SessionConfig::default()).unwrap();
        Self { session, frame: 0, confirmed_frame_count: 0, hasher: DefaultHasher::new() }
    }

    fn play(&mut self) {
        for seat in self.session.get_local_seats().iter() {
            self.session.add_local_input(seat, &[self.frame as u8 ^ seat as u8; INPUT_BYTES]).unwrap();
        }
        self.frame = self.session.advance().frame;
        while let Some(request) = self.session.poll_request() {
            let Request::ConfirmFrame { inputs, .. } = request else { continue };
            self.confirmed_frame_count += 1;
            for input in inputs.iter() {
                self.hasher.write(if let SeatInput::Input(bytes) = input { bytes } else { b"missed" });
            }
        }
    }
}

fn play_until(clients: &mut [Client], description: &str, is_done: impl Fn(&[Client]) -> bool) {
    wait_until(description, || {
        for _ in 0..25 {
            clients.iter_mut().for_each(Client::play);
            std::thread::sleep(Duration::from_millis(4));
        }
        is_done(clients)
    });
}

fn fetch_metric(cluster: &LocalCluster, index: usize, name: &str) -> Option<u64> {
    let metrics = cluster.get_api_client(index).fetch_metrics().ok()?;
    metrics.lines().find(|line| line.starts_with(name))?.rsplit(' ').next()?.parse().ok()
}

fn has_fetched_prefix(cluster: &LocalCluster, index: usize) -> bool {
    fetch_metric(cluster, index, "framelog_history_fetched_bytes") > Some(0)
        && fetch_metric(cluster, index, "framelog_incomplete_histories") == Some(0)
}

/// Flips a bit in each history file of a server, at an offset that differs between the servers.
fn corrupt_history_files(cluster: &LocalCluster, index: usize) {
    for entry in std::fs::read_dir(cluster.get_data_directory(index).join("history/0")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        let offset = bytes.len() * (index + 1) / 4;
        bytes[offset] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
}

/// Plays a match until servers 0 to 2 have history files.
fn start_match_with_prefix(cluster: &LocalCluster) -> (CreateRoomResponse, Vec<Client>) {
    let seat_groups = [Vec::from_iter(0..SEAT_COUNT)];
    let request = serde_json::json!({
        "seat_count": SEAT_COUNT, "tick_hz": 120, "input_bytes": INPUT_BYTES, "seat_groups": seat_groups
    });
    let room = cluster.get_api_client(0).create_room(&serde_json::from_value(request).unwrap(), None).unwrap();
    let mut clients = vec![Client::connect(&room.tokens[0])];
    play_until(&mut clients, "all servers have flushed", |_| {
        (0..3).all(|index| fetch_metric(cluster, index, "framelog_history_flushed_bytes") > Some(200_000))
    });
    (room, clients)
}

/// Starts a spare that cannot write history files until the returned file is deleted.
fn start_spare_without_history_directory(cluster: &mut LocalCluster, index: usize) -> PathBuf {
    let directory = cluster.get_data_directory(index).join("history");
    cluster.start_server(index, RestartDisk::default()).unwrap();
    // Readiness would wait for the prefix.
    wait_until("the spare has joined", || {
        cluster.get_api_client(index).fetch_status().is_ok_and(|status| status.nodes.len() >= 3)
    });
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join("0"), []).unwrap();
    directory.join("0")
}

fn list_voter_indices(cluster: &LocalCluster, room_id: &str) -> Vec<usize> {
    let replicas = cluster.get_api_client(2).inspect_room(room_id).map(|room| room.replicas).unwrap_or_default();
    let is_voter = |index: &usize| {
        replicas.iter().any(|replica| cluster.get_client_addresses(*index).contains(&replica.client_address))
    };
    (0..cluster.get_server_count()).filter(is_voter).collect()
}

#[test]
fn two_replaced_voters_restore_the_replay_after_the_third_has_lost_its_disk() {
    let options = ClusterOptions { spare_server_count: 2, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let (room, mut clients) = start_match_with_prefix(&cluster);
    let mut blocking_paths = Vec::new();
    for index in 0..2 {
        cluster.kill_server(index);
        blocking_paths.push(start_spare_without_history_directory(&mut cluster, index + 3));
        play_until(&mut clients, "the dead voter is replaced", |_| {
            list_voter_indices(&cluster, &room.room_id).into_iter().eq(index + 1..index + 4)
        });
    }
    // At their second start they have only a tombstone and the files.
    for _ in 0..2 {
        (0..2).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
        let frame_count = clients[0].confirmed_frame_count + 180;
        play_until(&mut clients, "the former voters have tombstones", |clients| {
            (0..2).all(|index| fetch_metric(&cluster, index, "framelog_live_replicas") == Some(0))
                && clients[0].confirmed_frame_count > frame_count
        });
    }
    cluster.start_server(2, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
    blocking_paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    play_until(&mut clients, "all voters have the prefix", |_| (2..5).all(|index| has_fetched_prefix(&cluster, index)));
    play_until(&mut clients, "the retired files are deleted", |_| {
        (0..2).all(|index| std::fs::read_dir(cluster.get_data_directory(index).join("history/0")).unwrap().count() == 0)
    });
    cluster.get_api_client(2).end_room(&room.room_id).unwrap();
    let url = format!("{}/v1/rooms/{}/replay", cluster.get_api_client(2).get_base_url(), room.room_id);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    wait_until("the replay is served", || {
        let response = agent.get(&url).header("Authorization", format!("Bearer {}", cluster.get_api_key())).call();
        response.is_ok_and(|response| Replay::decode(&response.into_body().read_to_vec().unwrap()).is_ok())
    });
}

#[test]
#[ignore = "takes 12 s"]
fn a_drain_abandons_a_learner_that_cannot_store_the_prefix() {
    let options = ClusterOptions { spare_server_count: 2, zone_count: 1, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let (room, mut clients) = start_match_with_prefix(&cluster);
    start_spare_without_history_directory(&mut cluster, 3);
    cluster.terminate_server(0);
    play_until(&mut clients, "server 3 is a learner", |_| {
        fetch_metric(&cluster, 3, "framelog_history_fetched_bytes") > Some(0)
    });
    cluster.start_server(4, RestartDisk::default()).unwrap();
    play_until(&mut clients, "server 4 is a voter", |_| list_voter_indices(&cluster, &room.room_id) == [1, 2, 4]);
}

#[test]
fn a_late_spectator_gets_every_frame_after_a_wiped_disk_a_power_loss_and_corrupt_history_files() {
    let options = ClusterOptions { emulation: Some(Emulation::default()), ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let (room, mut clients) = start_match_with_prefix(&cluster);

    cluster.kill_server(0);
    cluster.start_server(0, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
    play_until(&mut clients, "the wiped server has the prefix", |_| has_fetched_prefix(&cluster, 0));

    // The fetched copy is the only intact one.
    (0..3).for_each(|index| cluster.power_off_server(index));
    (1..3).for_each(|index| corrupt_history_files(&cluster, index));
    for index in 0..3 {
        cluster.start_server(index, RestartDisk { state: DiskState::Intact, snapshot_id: 0 }).unwrap();
    }
    let frame_count = clients[0].confirmed_frame_count;
    play_until(&mut clients, "the files are repaired and the match goes on", |clients| {
        (1..3).all(|index| has_fetched_prefix(&cluster, index)) && clients[0].confirmed_frame_count > frame_count + 60
    });

    let api_client = cluster.get_api_client(0);
    clients.push(Client::connect(&api_client.create_spectator_token(room.room_id.parse().unwrap(), 0).unwrap()));
    play_until(&mut clients, "the spectator catches up", |clients| clients[1].confirmed_frame_count > frame_count);
    api_client.end_room(&room.room_id).unwrap();
    play_until(&mut clients, "the match ends", |clients| clients.iter().all(|client| client.session.is_closed()));
    let [player, spectator] =
        [0, 1].map(|index| (clients[index].confirmed_frame_count, clients[index].hasher.finish()));
    assert_eq!(spectator, player);
    assert!((0..3).any(|index| fetch_metric(&cluster, index, "framelog_history_loaded_bytes") > Some(0)));
}
