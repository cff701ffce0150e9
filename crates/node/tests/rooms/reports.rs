//! What the API reports about a match's times, players and links.

use framelog_client::{Event, Feature, SeatSet, SessionConfig};
use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::{
    EventKind, LeaderChangeReason, MatchReport, Outcome, Replay, SeatChange, SeatReport, TimelineEvent, Verdict,
    VerdictSource,
};
use framelog_testkit::{Execution, Restart, SETTINGS, World};

const ROUND_TRIPS_MS: [u64; 4] = [20, 60, 100, 40];

fn start_match() -> World {
    let settings = SETTINGS.with_seat_count(4).with_features([Feature::Backfill].into());
    let mut world = World::with_players(settings, SessionConfig::default());
    world.players.iter_mut().zip(ROUND_TRIPS_MS).for_each(|(player, round_trip_ms)| player.set_rtt_ms(round_trip_ms));
    world.run_for_ms(3000);
    world
}

fn end_match(world: &mut World) -> MatchReport {
    match world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id }) {
        ApiResponse::Room(info) => info.report.unwrap(),
        response => panic!("{response:?}"),
    }
}

/// Returns the events between the start and the end.
fn get_match_events(report: &MatchReport) -> &[TimelineEvent] {
    assert!(report.timeline.is_sorted_by_key(|event| (event.time_ms, event.frame_count)), "{:?}", report.timeline);
    let start_index = report.timeline.iter().position(|event| event.kind == EventKind::Started).unwrap();
    let (end, events) = report.timeline[start_index + 1..].split_last().unwrap();
    assert_eq!(end.kind, EventKind::Ended);
    events
}

fn assert_event_time(report: &MatchReport, event: &TimelineEvent, expected_us: u64, max_error_ms: u64) {
    let time_ms = report.created_unix_ms + u64::from(event.time_ms);
    assert!(time_ms.abs_diff(expected_us / 1000) <= max_error_ms, "{event:?} is at {time_ms} ms, not {expected_us} µs");
}

fn is_clean(seat: &SeatReport) -> bool {
    (seat.late_input_count, seat.absent_input_count, seat.reconnect_count, seat.link.lost_datagram_count)
        == (0, 0, 0, 0)
        && seat.link.wait_ms < 30
}

fn list_unclean_seats(report: &MatchReport) -> Vec<usize> {
    println!("{report:#?}");
    (0..report.seats.len()).filter(|seat| !is_clean(&report.seats[*seat])).collect()
}

#[test]
fn clean_match_has_its_times_players_and_round_trips() {
    let mut world = start_match();
    world.run_for_ms(9000);
    let end_us = world.now_us;
    let report = end_match(&mut world);
    assert_eq!((list_unclean_seats(&report), get_match_events(&report)), (vec![], &[][..]));
    assert_event_time(&report, &report.timeline[0], 3_000_000, 20);
    assert_event_time(&report, report.timeline.last().unwrap(), end_us, 30);
    assert!(report.started_ms.is_some_and(|time_ms| (100..400).contains(&time_ms)));
    for (seat, quality) in report.seats.iter().enumerate() {
        assert_eq!(quality.player_id, Some(format!("player-{seat}").into()));
        assert_eq!(quality.frame_count, report.timeline.last().unwrap().frame_count);
        // A client acknowledges with its next input.
        let round_trip_ms = u64::from(quality.link.get_mean_round_trip_ms().unwrap());
        assert!((ROUND_TRIPS_MS[seat]..=ROUND_TRIPS_MS[seat] + 18).contains(&round_trip_ms), "seat {seat}");
    }
    world.run_for_ms(1000);
    let response = world.call_api(ApiRequest::ReadReplay { room_id: world.get_room().room_id, offset: 0 });
    let ApiResponse::ReplayChunk { bytes, .. } = response else { panic!("{response:?}") };
    assert_eq!(Replay::decode(&bytes).unwrap().history.build_report(), Some(report));
}

#[test]
fn bad_link_differs_from_a_failover_and_its_figures_survive_one() {
    let mut world = start_match();
    world.players[1].uplink.loss_period = Some(5);
    world.run_for_ms(7500);
    world.players[1].uplink.loss_period = None;
    world.run_for_ms(5000);
    let (leader, crash_us) = (world.get_leader(), world.now_us);
    world.is_running[leader] = false;
    world.run_for_ms(3000);
    let report = end_match(&mut world);
    assert_eq!(list_unclean_seats(&report), [1]);
    assert!((85..=95).contains(&report.seats[1].link.lost_datagram_count), "a fifth of 7.5 s at 60 Hz is 90");
    let [event] = get_match_events(&report) else { panic!("expected one event") };
    let EventKind::LeaderChanged { leader_id, reason: LeaderChangeReason::Failover } = event.kind else {
        panic!("{event:?}")
    };
    assert_eq!(leader_id.0 as usize, world.get_leader());
    assert_event_time(&report, event, crash_us, 150);
}

#[test]
fn lag_switch_names_its_seat_and_no_other() {
    for (seat, hold_ms) in [(0, 150), (2, 150), (3, 300), (1, 1000)] {
        let mut world = start_match();
        for round in 0..6 {
            world.players[seat].uplink.hold_until_us = world.now_us + hold_ms * 1000;
            world.run_for_ms(2500);
            if round == 3 {
                let leader = world.get_leader();
                world.is_running[leader] = false;
                world.run_for_ms(1000);
            }
        }
        let report = end_match(&mut world);
        assert_eq!(list_unclean_seats(&report), [seat], "inputs were held for {hold_ms} ms");
        let quality = &report.seats[seat];
        assert!((200..=6 * hold_ms).contains(&quality.link.wait_ms.into()));
        assert_eq!(quality.late_input_count + quality.absent_input_count, world.players[seat].stats.missed_count);
        assert_eq!(quality.reconnect_count, if hold_ms < 400 { 0 } else { 6 });
    }
}

#[test]
fn timeline_has_a_drop_a_return_and_a_pause_that_blames_no_seat() {
    for restart in Restart::ALL {
        let mut world = start_match();
        let drop_us = world.now_us;
        world.players[2].set_link_up(false);
        world.run_for_ms(2000);
        world.players[2].set_link_up(true);
        world.run_for_ms(6000);
        let outage_us = world.now_us;
        world.is_running = [false; 3];
        world.run_for_ms(4000);
        world.start_nodes(0..3, restart);
        world.run_for_ms(5000);
        let report = end_match(&mut world);
        assert_eq!(list_unclean_seats(&report), [2]);
        let [disconnection, reconnection, pause, takeover, ..] = get_match_events(&report) else { panic!("too few") };
        assert_eq!(disconnection.kind, EventKind::Seat { seats: SeatSet(4), change: SeatChange::Disconnected });
        assert_event_time(&report, disconnection, drop_us + 450_000, 100);
        assert_eq!(reconnection.kind, EventKind::Seat { seats: SeatSet(4), change: SeatChange::Reconnected });
        assert_event_time(&report, reconnection, drop_us + 2_100_000, 150);
        assert!(matches!(pause.kind, EventKind::Paused { duration_ms: 4000..5500 }), "{pause:?}");
        assert_event_time(&report, pause, outage_us, 100);
        assert!(matches!(takeover.kind, EventKind::LeaderChanged { reason: LeaderChangeReason::Recovery, .. }));
    }
}

#[test]
fn events_after_a_backends_pause_have_their_times() {
    for has_failover in [false, true] {
        let mut world = start_match();
        let (room_id, leader) = (world.get_room().room_id, world.get_leader());
        world.players[2].set_link_up(false);
        world.run_for_ms(1000);
        world.call_api(ApiRequest::SetPaused { room_id, is_paused: true });
        world.run_for_ms(2000);
        world.is_running[leader] = !has_failover;
        world.players[2].set_link_up(true);
        world.run_for_ms(6000);
        let resumption_us = world.now_us;
        world.call_api(ApiRequest::SetPaused { room_id, is_paused: false });
        world.run_for_ms(1000);
        let end_us = world.now_us;
        let report = end_match(&mut world);
        let reconnection = get_match_events(&report).last().unwrap();
        assert_eq!(reconnection.kind, EventKind::Seat { seats: SeatSet(4), change: SeatChange::Reconnected });
        assert_event_time(&report, reconnection, resumption_us + 200_000, 100);
        assert_event_time(&report, report.timeline.last().unwrap(), end_us, 100);
    }
}

/// Returns a match whose seat 2 has returned in the first frame after an outage of all nodes.
fn play_return_after_outage() -> World {
    let mut world = start_match();
    world.players[2].set_link_up(false);
    world.run_for_ms(1000);
    world.is_running = [false; 3];
    world.players[2].set_link_up(true);
    world.run_for_ms(4000);
    world.is_running = [true; 3];
    world.run_for_ms(2000);
    world
}

#[test]
fn return_at_the_end_of_an_outage_is_one_reconnect() {
    assert_eq!(end_match(&mut play_return_after_outage()).seats[2].reconnect_count, 1, "reconnect_count");
}

#[test]
fn return_in_the_first_frame_after_an_outage_has_its_time() {
    let mut world = play_return_after_outage();
    let end_us = world.now_us;
    let report = end_match(&mut world);
    assert_event_time(&report, report.timeline.last().unwrap(), end_us, 100);
}

#[test]
fn verdict_after_the_last_frame_has_its_time() {
    let mut world = World::with_players(SETTINGS.with_frame_limit(60), SessionConfig::default());
    let room_id = world.get_room().room_id;
    world.call_api(ApiRequest::AddReferee { room_id });
    world.run_for_ms(8000);
    let verdict = Verdict { outcome: Outcome { frame: 5, text: "0 wins".into() }, source: VerdictSource::Referee };
    let verdict_us = world.now_us;
    world.call_api(ApiRequest::RecordVerdict { room_id, verdict });
    let report = end_match(&mut world);
    let event = report.timeline.last().unwrap();
    assert_eq!(event.kind, EventKind::VerdictRecorded);
    assert_event_time(&report, event, verdict_us, 100);
    assert!(report.ended_ms.is_some_and(|time_ms| time_ms < 2000), "{report:?}");
}

fn assert_one_reconnect(rtt_ms: u64, is_relaunch: bool, is_relayed: bool) {
    let mut world = start_match();
    let leader = world.get_leader();
    world.players[1].set_link_up(false);
    world.run_for_ms(3000);
    let mut index = 1;
    if is_relaunch {
        world.players[1].execution = Execution::Suspended;
        index = world.add_player(&world.get_token(1), SessionConfig::default());
    }
    let player = &mut world.players[index];
    player.set_link_up(true);
    player.set_rtt_ms(rtt_ms);
    (player.uplink.is_blocked[leader], player.downlink.is_blocked[leader]) = (is_relayed, is_relayed);
    world.run_for_ms(3000);
    let report = end_match(&mut world);
    let events = get_match_events(&report);
    assert_eq!(report.seats[1].reconnect_count, 1, "reconnect_count with rtt_ms = {rtt_ms}: {events:?}");
    let kinds = events.iter().map(|event| event.kind).filter(|kind| matches!(kind, EventKind::Seat { .. }));
    let expected = [SeatChange::Disconnected, SeatChange::Reconnected];
    assert_eq!(Vec::from_iter(kinds), expected.map(|change| EventKind::Seat { seats: SeatSet(2), change }));
    let drop_event = Event::SeatChanged { seat: 1, change: framelog_client::SeatChange::Dropped };
    assert_eq!(world.players[0].events.iter().filter(|event| **event == drop_event).count(), 1);
}

#[test]
fn relaunch_after_an_absence_is_one_reconnect() {
    for (rtt_ms, is_relayed) in [(0, false), (40, false), (120, false), (300, false), (40, true)] {
        assert_one_reconnect(rtt_ms, true, is_relayed);
    }
}

#[test]
fn return_through_a_relay_is_one_reconnect() {
    for (rtt_ms, is_relaunch) in [(0, false), (40, false), (120, false), (300, false), (120, true), (300, true)] {
        assert_one_reconnect(rtt_ms, is_relaunch, true);
    }
}

#[test]
fn stall_that_ends_with_a_leader_change_is_one_pause() {
    for (stall_ms, is_handover) in [(700, false), (700, true), (4000, false), (4000, true)] {
        let mut world = start_match();
        let (leader, stall_us) = (world.get_leader(), world.now_us);
        world.is_suspended = std::array::from_fn(|index| index != leader);
        world.run_for_ms(stall_ms);
        let now_us = world.now_us;
        if is_handover {
            world.get_node(leader).begin_drain(now_us);
        }
        (world.is_running[leader], world.is_suspended) = (is_handover, [false; 3]);
        world.run_for_ms(2000);
        let report = end_match(&mut world);
        let events = get_match_events(&report);
        assert!(events.iter().any(|event| matches!(event.kind, EventKind::LeaderChanged { .. })), "{events:?}");
        let pauses = Vec::from_iter(events.iter().filter(|event| matches!(event.kind, EventKind::Paused { .. })));
        let [pause @ TimelineEvent { kind: EventKind::Paused { duration_ms }, .. }] = pauses[..] else {
            panic!("stall_ms = {stall_ms}, is_handover = {is_handover}: {events:?}")
        };
        assert_event_time(&report, pause, stall_us, 100);
        assert!((stall_ms..stall_ms + 700).contains(&u64::from(*duration_ms)), "{events:?}");
    }
}

#[test]
fn stall_is_a_pause_if_its_leader_fails_before_the_next_commit() {
    for step_count in 0..40 {
        let mut world = start_match();
        let (leader, stall_us) = (world.get_leader(), world.now_us);
        world.is_suspended = std::array::from_fn(|index| index != (leader + 1) % 3);
        world.run_for_ms(2000);
        world.is_suspended = [false; 3];
        (0..step_count).for_each(|_| world.run_step(500));
        world.is_running[leader] = false;
        world.run_for_ms(1500);
        let report = end_match(&mut world);
        let events = get_match_events(&report);
        let is_stall = |event: &&TimelineEvent| matches!(event.kind, EventKind::Paused { duration_ms: 1900..2800 });
        let [pause] = Vec::from_iter(events.iter().filter(is_stall))[..] else {
            panic!("step_count = {step_count}: {events:?}")
        };
        assert_event_time(&report, pause, stall_us, 100);
    }
}

#[test]
fn stall_of_the_successor_alone_is_no_pause() {
    for (stall_ms, offset) in [(350, 1), (350, 2), (2000, 1), (2000, 2)] {
        let mut world = start_match();
        let leader = world.get_leader();
        world.is_suspended[(leader + offset) % 3] = true;
        world.run_for_ms(stall_ms);
        (world.is_running[leader], world.is_suspended) = (false, [false; 3]);
        world.run_for_ms(2000);
        let report = end_match(&mut world);
        let events = get_match_events(&report);
        assert!(matches!(events, [TimelineEvent { kind: EventKind::LeaderChanged { .. }, .. }]), "{events:?}");
    }
}

#[test]
fn backfill_replaces_the_player_and_its_figures() {
    let mut world = start_match();
    let room_id = world.get_room().room_id;
    world.players[3].uplink.loss_period = Some(3);
    world.run_for_ms(3000);
    world.call_api(ApiRequest::KickSeat { room_id, seat: 3, generation: None });
    let mut request_backfill = |players: &[&str]| {
        let players = players.iter().map(|player_id| (*player_id).into()).collect();
        world.call_api(ApiRequest::CreateSeatToken { room_id, seat: 3, is_backfill: true, players })
    };
    let is_refusal =
        |response| matches!(response, ApiResponse::Error(ApiError::InvalidRequest { field: "players", .. }));
    assert!(is_refusal(request_backfill(&["a", "b"])));
    let response = request_backfill(&["substitute"]);
    assert_eq!(request_backfill(&["substitute"]), response);
    assert!(is_refusal(request_backfill(&["another"])));
    let ApiResponse::SeatToken { token, .. } = response else { panic!("{response:?}") };
    world.add_player(&token, SessionConfig::default());
    world.run_for_ms(3000);
    let report = end_match(&mut world);
    let quality = &report.seats[3];
    assert_eq!((quality.player_id.as_deref(), quality.link.lost_datagram_count), (Some("substitute"), 0));
    assert!((160..=180).contains(&quality.frame_count), "{quality:?}");
    let expected = [SeatChange::Kicked, SeatChange::Backfilled, SeatChange::Joined];
    let kinds = Vec::from_iter(get_match_events(&report).iter().map(|event| event.kind));
    assert_eq!(kinds, expected.map(|change| EventKind::Seat { seats: SeatSet(8), change }));
}

#[test]
fn histograms_show_a_lagging_player_while_the_match_runs() {
    let mut world = start_match();
    for _ in 0..10 {
        world.players[0].uplink.hold_until_us = world.now_us + 380_000;
        world.run_for_ms(1300);
    }
    let leader = world.get_leader();
    let quality = world.get_node(leader).get_metrics().room_counters.quality;
    for histogram in [quality.missed_input_ratio, quality.wait_ratio] {
        let count_values = |has_bound: fn(u32) -> bool| {
            histogram
                .iter_buckets()
                .filter(|(bound, _)| bound.is_some_and(has_bound))
                .map(|(_, count)| count)
                .sum::<u64>()
        };
        assert_eq!([count_values(|bound| bound <= 100), count_values(|bound| bound > 200)], [9, 3], "{histogram:?}");
    }
}
