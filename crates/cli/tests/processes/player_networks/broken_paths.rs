//! Players behind a router that drops some of their flows.

use std::net::UdpSocket;
use std::process::Stdio;
use std::time::{Duration, Instant};

use framelog_client::{Event, SessionState, Transport};
use framelog_runner::ChildProcess;

use super::hosts::{App, Device, Frames, Network, Server};
use super::{assert_all_play, create_room, play_until};
use crate::c_example::{collect_output, compile_example};
use crate::namespaces::{run_isolated, run_script};

const GATEWAY_FLAGS: &str = "--listen=IPV4 --gateway-listen=0.0.0.0:443";
const UPLINK_BLOCK: &str = "udp dport 7700 drop";
const DOWNLINK_BLOCK: &str = "udp sport 7700 drop";

fn launch_apps<'a>(device: &'a Device, tokens: &[String]) -> Vec<App<'a>> {
    tokens.iter().map(|token| device.launch_app(token, None, Default::default())).collect()
}

/// Plays until each app uses `transport`, and asserts that it has had exactly one event about that.
fn assert_transport_changes(apps: &mut [App], frames: &mut Frames, transport: Transport) {
    play_until(apps, frames, &format!("use {transport}"), |app, _| app.session.get_transport() == transport);
    assert_all_play(apps, frames, "  play");
    for app in apps {
        let events = std::iter::from_fn(|| app.session.poll_event());
        let changes = Vec::from_iter(events.filter(|event| matches!(event, Event::TransportChanged { .. })));
        assert_eq!(changes, [Event::TransportChanged { transport }]);
    }
}

/// Replaces the rules of the router between the devices and the servers. Its set `ports` is kept.
pub fn set_router_rules(rules: &str) {
    run_script(&format!(
        "nft -f - <<'END'
         table ip router {{
             set ports {{ type inet_service; flags dynamic; }}
             chain forward {{ type filter hook forward priority 0; }}
         }}
         flush chain ip router forward
         table ip router {{ chain forward {{ {rules}; }}; }}\nEND"
    ));
}

#[test]
#[ignore = "needs root, util-linux, iproute2 and nftables"]
fn player_leaves_flows_that_a_router_drops_for_good() {
    run_isolated(|| {
        let servers = Server::start_cluster("--listen=IPV4");
        let (device, room, frames) = (Device::attach(0, Network::Ipv4), create_room(&servers[0]), &mut Frames::new());
        let apps = &mut launch_apps(&device, &room.tokens);
        assert_all_play(apps, frames, "start");
        let leader_ip = apps[0].session.get_network_stats().leader.unwrap().ip();
        for filter in [
            "udp dport 7700 udp sport @ports".to_owned(),
            "udp sport 7700 udp dport @ports".to_owned(),
            format!("ip daddr {leader_ip} udp dport 7700 udp sport @ports"),
        ] {
            set_router_rules("udp dport 7700 add @ports { udp sport }");
            assert_all_play(apps, frames, "record the ports");
            set_router_rules(&format!("{filter} drop"));
            let expected_frame = Some(frames.len() + 30);
            play_until(apps, frames, &filter, |app, played_frame| {
                played_frame >= expected_frame && !app.session.get_network_stats().is_relayed
            });
        }
    });
}

#[test]
#[ignore = "asserts a limit on real time, and needs root, util-linux, iproute2 and nftables"]
fn timed_players_without_udp_join_within_a_second_and_play_through_a_failover() {
    run_isolated(|| {
        let program = std::path::absolute("play_match").unwrap();
        compile_example(&program);
        let mut servers = Server::start_cluster(GATEWAY_FLAGS);
        let (device, room, frames) = (Device::attach(0, Network::Ipv4), create_room(&servers[0]), &mut Frames::new());
        set_router_rules(UPLINK_BLOCK);
        let mut command = device.host.build_command(program.to_str().unwrap(), &room.tokens[3]);
        command.env_remove("LD_LIBRARY_PATH").stdout(Stdio::piped());
        let c_player = ChildProcess::spawn(command, &[]).unwrap();
        let (start, apps) = (Instant::now(), &mut launch_apps(&device, &room.tokens[..3]));
        play_until(apps, frames, "join", |app, _| app.session.get_state() != SessionState::Joining);
        assert!(start.elapsed() < Duration::from_secs(1), "the join took {:?}", start.elapsed());
        assert_transport_changes(apps, frames, Transport::WebSocket);

        let leader = apps[0].session.get_network_stats().leader;
        let leader_index = servers.iter().position(|server| Some(server.address.into()) == leader).unwrap();
        servers[leader_index].process = None;
        assert_all_play(apps, frames, "failover");
        assert!(frames.last().unwrap()[3].is_some(), "the C example has no input");
        assert!(apps.iter().all(|app| app.frozen_count == 0));
        std::thread::scope(|scope| {
            scope.spawn(|| servers[(leader_index + 1) % 3].api.end_room(&room.room_id).unwrap());
            play_until(apps, frames, "end", |app, _| app.session.get_state() == SessionState::Ended);
        });
        let output = collect_output(c_player);
        assert!(output.contains(&format!("frames {} hash", frames.len())), "{output}");
    });
}

#[test]
#[ignore = "needs root, util-linux, iproute2 and nftables"]
fn players_change_to_websocket_while_either_direction_of_udp_is_blocked() {
    run_isolated(|| {
        let servers = Server::start_cluster(GATEWAY_FLAGS);
        let (device, frames) = (Device::attach(0, Network::Ipv4), &mut Frames::new());
        for rule in [UPLINK_BLOCK, DOWNLINK_BLOCK] {
            frames.clear();
            let apps = &mut launch_apps(&device, &create_room(&servers[0]).tokens);
            assert_all_play(apps, frames, "start");
            set_router_rules(rule);
            assert_transport_changes(apps, frames, Transport::WebSocket);
            set_router_rules("accept");
            assert_transport_changes(apps, frames, Transport::Udp);
            println!("{rule}: frozen_count = {:?}", Vec::from_iter(apps.iter().map(|app| app.frozen_count)));
        }
    });
}

#[test]
#[ignore = "asserts a limit on real time, and needs root, util-linux, iproute2 and nftables"]
fn timed_loss_of_either_direction_of_one_of_two_paths_freezes_no_frame() {
    run_isolated(|| {
        let servers = Server::start_cluster("--listen=IPV4");
        let (device, frames) = (Device::attach(0, Network::Ipv4), &mut Frames::new());
        device.host.run_script("ip address add 10.200.10.3/24 dev uplink");
        let config = framelog_client::SessionConfig { prediction_window_frames: 8, ..Default::default() };
        let tokens = create_room(&servers[0]).tokens;
        let apps = &mut Vec::from_iter(tokens.iter().map(|token| device.launch_app(token, None, config)));
        for app in apps.iter_mut() {
            let socket = device.host.run_inside(|| UdpSocket::bind("10.200.10.3:0")).unwrap();
            app.session.set_second_path(Some(socket)).unwrap();
        }
        assert_all_play(apps, frames, "start");
        for filter in ["ip saddr 10.200.10.1", "ip daddr 10.200.10.1", "ip saddr 10.200.10.3", "ip daddr 10.200.10.3"] {
            for rule in [format!("{filter} drop"), "accept".to_owned()] {
                // The games keep running while the rules change.
                std::thread::scope(|scope| {
                    let thread = scope.spawn(|| set_router_rules(&rule));
                    play_until(apps, frames, &rule, |_, _| thread.is_finished());
                });
                assert_all_play(apps, frames, "  play");
            }
        }
        assert_eq!(Vec::from_iter(apps.iter().map(|app| app.frozen_count)), [0; 4]);
    });
}
