//! Players on IPv4-only, IPv6-only and NAT64 networks, and servers that change their addresses.

mod broken_paths;
mod hosts;
mod lag_reports;
mod services;

use std::process::Stdio;
use std::time::{Duration, Instant};

use framelog_client::{Checkpoint, SessionConfig, SessionError, SessionState, UnreachableCause};
use framelog_runner::ChildProcess;
use framelog_server::api::{ClientAddressState, CreateRoomRequest, CreateRoomResponse, NodeStatus};

use self::hosts::{App, Device, Frames, Network, Server};
use self::services::{start_translator, synthesize_ip};
use crate::c_example::{collect_output, compile_example};
use crate::namespaces::{run_isolated, run_script};

/// Less than the reconnect window, and than the resolver's timeout.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

fn create_room(server: &Server) -> CreateRoomResponse {
    let request = CreateRoomRequest { seat_count: 4, tick_hz: 60, input_bytes: 1, ..Default::default() };
    server.api.create_room(&request, None).unwrap()
}

/// Plays until `is_done` has held for each app, given its result of `App::play`. Prints how long each took.
fn play_until(apps: &mut [App], frames: &mut Frames, step: &str, is_done: impl Fn(&App, Option<usize>) -> bool) {
    let (start, mut durations_ms) = (Instant::now(), vec![None; apps.len()]);
    while durations_ms.contains(&None) {
        for (app, duration_ms) in apps.iter_mut().zip(&mut durations_ms) {
            let played_frame = app.play(frames);
            *duration_ms = duration_ms.or(is_done(app, played_frame).then(|| start.elapsed().as_millis()));
        }
        let states = Vec::from_iter(apps.iter().map(|app| app.session.get_state()));
        assert!(start.elapsed() < RECOVERY_TIMEOUT, "{step}: timed out with {durations_ms:?} in {states:?}");
        std::thread::sleep(Duration::from_millis(4));
    }
    println!("{step}: {:?} ms", Vec::from_iter(durations_ms.into_iter().flatten()));
}

/// Plays until each app has an input confirmed that was not yet in flight, and then for half a second.
fn assert_all_play(apps: &mut [App], frames: &mut Frames, step: &str) {
    for (step, frame_count) in [(step, 3), ("  30 more frames", 30)] {
        let expected_frame = Some(frames.len() + frame_count);
        play_until(apps, frames, step, |_, played_frame| played_frame >= expected_frame);
    }
}

fn assert_join_fails(device: &Device, token: &str, pause_timeout_ms: u32, expected: SessionError) {
    let mut apps = [device.launch_app(token, None, SessionConfig { pause_timeout_ms, ..Default::default() })];
    play_until(&mut apps, &mut Frames::new(), &expected.to_string(), |app, _| app.session.is_closed());
    assert_eq!(apps[0].session.get_state(), SessionState::Failed(expected));
    assert!(apps[0].longest_advance < Duration::from_secs(1), "{:?}", apps[0].longest_advance);
    println!("  longest advance: {:?}", apps[0].longest_advance);
}

/// Seat 0 has IPv4, seat 1 has `network`, seat 2 changes between them, and seat 3 is the C example on `network`.
fn play_mixed_match(mut servers: [Server; 3], network: Network) {
    let program = std::path::absolute("play_match").unwrap();
    compile_example(&program);
    let devices = [0, 1, 2, 3].map(|seat| Device::attach(seat, [Network::Ipv4, network][seat % 2]));
    let (room, frames) = (create_room(&servers[0]), &mut Frames::new());
    let mut command = devices[3].host.build_command(program.to_str().unwrap(), &room.tokens[3]);
    command.env_remove("LD_LIBRARY_PATH").stdout(Stdio::piped());
    let c_player = ChildProcess::spawn(command, &[]).unwrap();
    let apps = &mut [0, 1, 2].map(|seat| devices[seat].launch_app(&room.tokens[seat], None, SessionConfig::default()));
    play_until(apps, frames, "join", |app, _| app.session.get_state() != SessionState::Joining);
    assert_all_play(apps, frames, "start");

    devices[2].set_network(network);
    assert_all_play(apps, frames, &format!("change to {network:?}"));
    let leader = apps[0].session.get_network_stats().leader;
    let leader_index = servers.iter().position(|server| Some(server.address.into()) == leader).unwrap();
    servers[leader_index].process = None;
    assert_all_play(apps, frames, "failover");
    let frame_count = frames.len();
    devices[2].set_network(Network::Ipv4);
    assert_all_play(apps, frames, "change to Ipv4");
    assert!(frames[frame_count..].iter().any(|slots| slots[3].is_some()), "the C example has no input");

    std::thread::scope(|scope| {
        scope.spawn(|| servers[(leader_index + 1) % 3].api.end_room(&room.room_id).unwrap());
        play_until(apps, frames, "end", |app, _| app.session.get_state() == SessionState::Ended);
    });
    let output = collect_output(c_player);
    assert!(output.contains(&format!("frames {} hash", frames.len())), "{output}");
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn players_of_either_family_share_a_room_and_change_families_through_a_failover() {
    run_isolated(|| play_mixed_match(Server::start_cluster("--listen=[::]:7700 --advertise=IPV4,IPV6"), Network::Ipv6));
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn nat64_players_reach_ipv4_servers_through_a_failover() {
    run_isolated(|| {
        let servers = Server::start_cluster("--listen=0.0.0.0:7700 --advertise=IPV4");
        for server in &servers {
            run_script(&format!("ip address add {}/128 dev lo nodad", synthesize_ip(*server.address.ip())));
            start_translator(server.address);
        }
        play_mixed_match(servers, Network::Nat64);
    });
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn a_relaunch_finds_moved_servers_by_checkpoint_host_name_or_new_token() {
    const FLAGS: &str = "--listen=IPV4 --bootstrap-address=rooms.framelog.test:7700";
    run_isolated(|| {
        let (mut servers, config) = (Server::start_cluster(FLAGS), SessionConfig::default());
        // Only the second device has a name server that answers.
        let devices = [0, 1].map(|index| Device::attach(index, Network::Ipv4));
        devices[0].name_server.set_records(None);
        let (room, frames) = (create_room(&servers[0]), &mut Frames::new());
        let apps = &mut [0, 1, 2, 3].map(|seat| devices[0].launch_app(&room.tokens[seat], None, config));
        assert_all_play(apps, frames, "start");
        for index in 0..servers.len() {
            servers[index].restart_with_new_address(FLAGS);
            Server::wait_until_ready(&servers, || assert_all_play(apps, frames, "restart"));
        }
        assert_all_play(apps, frames, "all servers have moved");
        let records = servers.iter().map(|server| ("rooms.framelog.test", (*server.address.ip()).into()));
        devices[1].name_server.set_records(Some(records.collect()));

        let checkpoint = Checkpoint::from_bytes(&apps[1].session.create_checkpoint().to_bytes()).unwrap();
        let new_token = servers[0].api.create_seat_token(room.room_id.parse().unwrap(), 3, false).unwrap().token;
        apps[1] = devices[0].launch_app(&room.tokens[1], Some(&checkpoint), config);
        apps[2] = devices[1].launch_app(&room.tokens[2], None, config);
        apps[3] = devices[0].launch_app(&new_token, None, config);
        assert_all_play(apps, frames, "no relaunch, checkpoint, host name, new token");
        let expected = SessionError::Unreachable(UnreachableCause::NameNotResolved);
        assert_join_fails(&devices[0], &room.tokens[0], 2500, expected);
    });
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn a_failed_join_names_its_cause() {
    run_isolated(|| {
        let mut servers = Server::start_cluster("--listen=IPV4");
        let (token, device) = (create_room(&servers[0]).tokens.remove(0), Device::attach(0, Network::Ipv6));
        assert_join_fails(&device, &token, 1000, SessionError::Unreachable(UnreachableCause::NoRoute));
        device.set_network(Network::Ipv4);
        servers.iter_mut().for_each(|server| server.process = None);
        assert_join_fails(&device, &token, 1000, SessionError::Unreachable(UnreachableCause::NoAnswer));
        servers
            .iter_mut()
            .for_each(|server| server.start("--listen=IPV4 --cluster-secret=the-secret-after-a-rotation"));
        assert_join_fails(&device, &token, 3000, SessionError::UnknownSecret);
    });
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn servers_that_each_advertise_their_own_loopback_address_report_a_duplicate() {
    run_isolated(|| {
        let servers = Server::start_cluster("--listen=127.0.0.1:7700");
        let is_duplicate = |node: &NodeStatus| {
            node.load.is_some_and(|load| load.client_address_state == ClientAddressState::Duplicate)
        };
        let are_all_duplicates = || servers[0].api.fetch_status().unwrap().nodes.iter().all(is_duplicate);
        crate::support::wait_until("all servers report a duplicate", are_all_duplicates);
        std::thread::sleep(Duration::from_secs(5));
        assert!(are_all_duplicates());
    });
}
