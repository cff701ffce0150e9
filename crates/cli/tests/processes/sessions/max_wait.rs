//! The room setting `max_wait_ms`, from the HTTP API to the players.

use std::time::{Duration, Instant};

use framelog_client::{Request, RequestSource, SessionConfig, UdpSession};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_server::api::CreateRoomRequest;

use crate::support::PROGRAM;

/// Plays for `duration`, and returns the number of confirmed frames without the player's input.
fn count_missed_inputs(session: &mut UdpSession, duration: Duration) -> usize {
    let (deadline, mut missed_count) = (Instant::now() + duration, 0);
    while Instant::now() < deadline {
        session.add_local_input(0, &[1]).unwrap();
        session.advance();
        while let Some(request) = session.poll_request() {
            missed_count += usize::from(
                matches!(request, Request::ConfirmFrame { inputs, .. } if inputs.get_missed_seats().get_all().contains(0)),
            );
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    missed_count
}

#[test]
#[ignore = "needs a machine that schedules the player within 70 ms"]
fn hitch_of_130_ms_costs_inputs_only_if_max_wait_is_shorter() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    for (max_wait_ms, expected_missed_counts) in [(None, 0..=0), (Some(20), 4..=12)] {
        let request =
            CreateRoomRequest { seat_count: 1, tick_hz: 60, input_bytes: 1, max_wait_ms, ..Default::default() };
        let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
        let settings = cluster.get_api_client(1).inspect_room(&room.room_id).unwrap().settings;
        assert_eq!(settings.max_wait_ms, max_wait_ms.unwrap_or(200));
        let mut session = UdpSession::connect(&room.tokens[0], SessionConfig::default()).unwrap();
        count_missed_inputs(&mut session, Duration::from_millis(1500));
        std::thread::sleep(Duration::from_millis(130));
        let missed_count = count_missed_inputs(&mut session, Duration::from_millis(500));
        assert!(expected_missed_counts.contains(&missed_count), "{missed_count} missed inputs with {max_wait_ms:?}");
    }
}
