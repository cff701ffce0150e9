//! `framelog recover` and `framelog server forget` against real servers.

use std::process::Command;

use framelog_runner::{ApiCallError, ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

/// Returns the standard output of a command that succeeds, and the standard error of one that fails.
pub fn run_command(cluster: &LocalCluster, server: usize, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).args(["--url", cluster.get_api_client(server).get_base_url()]);
    let output = command.env("FRAMELOG_API_KEY", cluster.get_api_key()).output().unwrap();
    let text = String::from_utf8(if output.status.success() { output.stdout } else { output.stderr }).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn create_room(cluster: &LocalCluster, server: usize, key: &str) -> Result<String, ApiCallError> {
    let request = CreateRoomRequest { seat_count: 2, tick_hz: 60, input_bytes: 4, ..CreateRoomRequest::default() };
    let request = CreateRoomRequest { join_timeout_ms: Some(600_000), ..request };
    Ok(cluster.get_api_client(server).create_room(&request, Some(key))?.room_id)
}

#[test]
#[ignore = "takes 20 s"]
fn a_forgotten_server_exits_on_its_disk_and_rejoins_with_an_empty_one() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room_id = create_room(&cluster, 0, "key").unwrap();
    assert!(run_command(&cluster, 0, "server forget 2").unwrap_err().contains("409"));
    assert!(run_command(&cluster, 0, "server forget 7").unwrap_err().contains("server 7 is not a member"));

    cluster.kill_server(2);
    cluster.power_off_server(1);
    cluster.start_server(1, RestartDisk::default()).unwrap();
    let error = create_room(&cluster, 0, "other key").unwrap_err().to_string();
    assert!(error.contains("needs servers") && error.contains("framelog recover"), "{error}");
    assert!(cluster.get_api_client(0).inspect_room(&room_id).is_err(), "the room runs without its third server");
    assert_eq!(run_command(&cluster, 0, "server forget 2").unwrap(), "The disk of server 2 is forgotten.\n");
    wait_until("the room has recovered", || cluster.get_api_client(0).inspect_room(&room_id).is_ok());
    create_room(&cluster, 1, "other key").unwrap();
    assert_eq!(create_room(&cluster, 1, "key").unwrap(), room_id);

    cluster.start_server(2, RestartDisk::default()).unwrap();
    let mut exit = None;
    wait_until("the forgotten server exits", || {
        exit = cluster.poll_exit();
        exit.is_some()
    });
    assert_eq!(exit.map(|(server, status)| (server, status.code())), Some((2, Some(2))));
    assert!(cluster.read_log_tail(2).contains("empty --data-directory"), "{}", cluster.read_log_tail(2));
    cluster.start_server(2, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(create_room(&cluster, 2, "key").unwrap(), room_id);
}

#[test]
#[ignore = "takes 20 s"]
fn one_command_resumes_creation_after_three_of_five_servers_are_destroyed() {
    let mut cluster =
        LocalCluster::start(ClusterOptions { thread_count: 2, ..ClusterOptions::new(PROGRAM, 5) }).unwrap();
    let keys = Vec::from_iter((0..20).map(|index| format!("key {index}")));
    let room_ids = Vec::from_iter(keys.iter().map(|key| create_room(&cluster, 0, key).unwrap()));
    let has_all_keys =
        |server| cluster.get_api_client(server).fetch_metrics().unwrap().contains("framelog_registry_keys 20\n");
    wait_until("the survivors have applied every registration", || has_all_keys(3) && has_all_keys(4));
    let has_surviving_majority = |room_id: &String| {
        let replicas = cluster.get_api_client(3).inspect_room(room_id).unwrap().replicas;
        replicas.iter().filter(|replica| replica.server_id >= 3).count() == 2
    };
    let surviving_ids = Vec::from_iter(room_ids.iter().filter(|room_id| has_surviving_majority(room_id)));
    (0..3).for_each(|server| cluster.kill_server(server));
    let error = create_room(&cluster, 3, "new key").unwrap_err().to_string();
    assert!(error.contains("needs servers 0,1,2"), "{error}");
    assert!(run_command(&cluster, 3, "recover --lost-servers 0,1,2,4").unwrap_err().contains("server 4 is running"));
    run_command(&cluster, 3, "recover --lost-servers 0,1,2").unwrap();
    create_room(&cluster, 4, "new key").unwrap();
    for (key, room_id) in keys.iter().zip(&room_ids) {
        let is_lost = |error: &ApiCallError| {
            !surviving_ids.contains(&room_id) && matches!(error, ApiCallError::Refused { status: 410, .. })
        };
        wait_until(&format!("the room of {key} runs or is lost"), || {
            cluster.get_api_client(4).inspect_room(room_id).err().is_none_or(|error| is_lost(&error))
        });
        let result = create_room(&cluster, 4, key);
        assert!(result.as_ref().map_or_else(is_lost, |created_id| created_id == room_id), "{key}: {result:?}");
    }
}
