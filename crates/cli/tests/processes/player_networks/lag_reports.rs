//! The manual's table "Why did a player lag?", applied to the API's answers alone.

use std::time::{Duration, Instant};

use serde_json::Value;

use super::broken_paths::set_router_rules;
use super::hosts::{App, Device, Frames, Network, Server};
use super::{assert_all_play, create_room};
use crate::namespaces::run_isolated;

const MATCH_DURATION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    BadLink { seat: usize },
    HeldInputs { seat: usize },
    Failover,
}

/// Returns the causes that name a seat, or else those of the service.
fn diagnose_lag(timeline: &Value) -> Vec<Cause> {
    let seat_causes = (0..4).filter_map(|seat| {
        let read_count = |field: &str| timeline["seat_quality"][seat][field].as_u64().unwrap();
        if read_count("lost_datagrams") * 10 > read_count("sent_datagrams") {
            return Some(Cause::BadLink { seat });
        }
        (read_count("wait_ms") + read_count("late_inputs") * 1000 / 60 > 500).then_some(Cause::HeldInputs { seat })
    });
    let mut causes = Vec::from_iter(seat_causes);
    let has_failover = timeline["events"].as_array().unwrap().iter().any(|event| event["reason"] == "failover");
    causes.extend((causes.is_empty() && has_failover).then_some(Cause::Failover));
    causes
}

/// Plays a match with `cause`, and returns its timeline.
fn play_match(servers: &mut [Server], devices: &[Device; 4], cause: Cause) -> Value {
    let (room, frames) = (create_room(&servers[0]), &mut Frames::new());
    let mut apps: [App; 4] =
        [0, 1, 2, 3].map(|seat| devices[seat].launch_app(&room.tokens[seat], None, Default::default()));
    set_router_rules("accept");
    assert_all_play(&mut apps, frames, "start");
    match cause {
        Cause::BadLink { seat } => {
            set_router_rules(&format!("ip saddr 10.200.{}.1 numgen inc mod 4 0 drop", 10 + seat))
        }
        Cause::HeldInputs { .. } => {}
        Cause::Failover => {
            let leader = apps[0].session.get_network_stats().leader;
            servers.iter_mut().find(|server| Some(server.address.into()) == leader).unwrap().process = None;
        }
    }
    let start = Instant::now();
    while start.elapsed() < MATCH_DURATION {
        for (seat, app) in apps.iter_mut().enumerate() {
            // A lag switch of 180 ms in every 1.5 s.
            if cause != (Cause::HeldInputs { seat }) || start.elapsed().as_millis() % 1500 >= 180 {
                app.play(frames);
            }
        }
        std::thread::sleep(Duration::from_millis(4));
    }
    let api = &servers.iter().find(|server| server.process.is_some()).unwrap().api;
    api.end_room(&room.room_id).unwrap();
    api.fetch_json(&format!("/v1/rooms/{}/timeline", room.room_id)).unwrap()
}

#[test]
#[ignore = "needs punctual players, root, util-linux, iproute2 and nftables"]
fn timed_the_timeline_tells_a_bad_link_a_lag_switch_and_a_failover_apart() {
    run_isolated(|| {
        let mut servers = Server::start_cluster("--listen=IPV4");
        let devices = [0, 1, 2, 3].map(|seat| Device::attach(seat, Network::Ipv4));
        for cause in [Cause::BadLink { seat: 1 }, Cause::HeldInputs { seat: 2 }, Cause::Failover] {
            let timeline = play_match(&mut servers, &devices, cause);
            println!("{cause:?}: {}", timeline["seat_quality"]);
            assert_eq!(diagnose_lag(&timeline), [cause], "{timeline}");
        }
    });
}
