use framelog_protocol::{Action, Control, InputRuns, MissReason, SessionId, Slot};

use super::*;
use crate::test_support::*;

/// A leader whose entries commit at once.
struct Fixture {
    now_us: u64,
    frame_commit_us: u64,
    group_duration_us: u64,
    sequencer: Option<Sequencer>,
    replica: Replica,
    inputs: Inputs,
    presence: Presence,
    schedule: Option<Schedule>,
    host: TestHost,
}

impl Fixture {
    /// Returns a leader whose first `player_count` seats are claimed.
    fn new(player_count: usize) -> Self {
        let ((replica, host), (inputs, presence)) = (create_leader(), Default::default());
        let mut fixture = Self {
            now_us: 0,
            frame_commit_us: 0,
            group_duration_us: 0,
            sequencer: None,
            replica,
            inputs,
            presence,
            schedule: None,
            host,
        };
        (0..player_count).for_each(|seat| fixture.send(create_sender(seat), Upstream::default()));
        fixture
    }

    /// Returns a leader of a full room, at the time when frame 0 is due.
    fn start_match() -> Self {
        let mut fixture = Self::new(SETTINGS.seat_count);
        fixture.now_us = fixture.advance().unwrap();
        fixture
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Sequencer, &mut SequencerContext, &mut TestHost) -> T) -> T {
        let Self { sequencer, replica, inputs, presence, schedule, host, .. } = self;
        let context = &mut SequencerContext {
            now_us: self.now_us,
            replica,
            inputs,
            presence,
            schedule,
            committed_frame_count: u32::MAX,
            frame_commit_us: self.frame_commit_us,
            group_duration_us: self.group_duration_us,
        };
        let create_sequencer = || Sequencer::new(context, History::from_first_entry(&encode_first_entry()).unwrap(), 0);
        let sequencer = sequencer.get_or_insert_with(create_sequencer);
        // Like the frames, a stop counts as committed at once.
        sequencer.stopped_log_length = Some(0);
        call(sequencer, context, host)
    }

    fn advance(&mut self) -> Option<u64> {
        self.call(|sequencer, context, host| sequencer.advance(context, host))
    }

    fn send(&mut self, sender: Sender, upstream: Upstream) {
        let upstream = Upstream { wants_entries: true, is_playing: true, wait_tolerance_2ms: 50, ..upstream };
        self.call(|sequencer, context, host| sequencer.handle_upstream(context, sender, &upstream, host));
    }

    /// Sends an input of 7 for frame 0 from each of the first `player_count` seats, and none from the others.
    fn send_inputs(&mut self, player_count: usize) {
        for seat in 0..SETTINGS.seat_count {
            let inputs = (seat < player_count).then_some(InputRuns { first_frame: 0, bytes: &[3, 7] });
            self.send(create_sender(seat), Upstream { inputs, ..Upstream::default() });
        }
    }

    /// Advances at each deadline until `is_done`, and returns the elapsed time.
    fn run_until(&mut self, is_done: impl Fn(&History) -> bool) -> u64 {
        let start_us = self.now_us;
        loop {
            let deadline_us = self.advance();
            if is_done(self.get_tail()) {
                return self.now_us - start_us;
            }
            self.now_us = deadline_us.unwrap();
        }
    }

    fn get_tail(&self) -> &History {
        self.sequencer.as_ref().unwrap().get_tail()
    }
}

#[test]
fn match_starts_with_the_last_claim_or_at_the_join_timeout() {
    for (player_count, expected_us) in [(4, 0), (3, 5 * SECOND_US)] {
        assert_eq!(Fixture::new(player_count).run_until(|tail| tail.get_phase() == Phase::Running), expected_us);
    }
}

#[test]
fn complete_frame_closes_at_once_and_a_late_input_is_awaited_for_the_other_players_slack_less_a_reserve() {
    for (player_count, expected) in [(4, (0, Slot::Input(&[7]))), (3, (75_000, Slot::Missed(MissReason::Late)))] {
        let mut fixture = Fixture::start_match();
        fixture.send_inputs(player_count);
        assert_eq!((fixture.run_until(|tail| tail.get_frame_count() == 1), fixture.get_tail().get_slot(3)), expected);
    }
}

#[test]
fn outage_ends_the_wait_for_a_silent_player_only_while_another_player_is_heard() {
    for (has_player_outage, other_player_frame_count, expected_ms) in [(true, 2, 20), (true, 1, 75), (false, 2, 60)] {
        let mut fixture = Fixture::start_match();
        fixture.host.has_player_outage = has_player_outage;
        fixture.send_inputs(3);
        let inputs = Some(InputRuns { first_frame: other_player_frame_count - 1, bytes: &[3, 7] });
        fixture.send(create_sender(0), Upstream { inputs, ..Upstream::default() });
        assert_eq!(fixture.run_until(|tail| tail.get_frame_count() >= 1) / 1000, expected_ms);
    }
}

#[test]
fn lasting_backlog_prolongs_a_wait_only_until_another_players_later_input_has_been_read() {
    for (other_player_frame_count, expected_ms) in [(2, 75..76), (1, 150..500)] {
        let mut fixture = Fixture::start_match();
        fixture.host.client_queue_delay_us = 100_000;
        fixture.send_inputs(3);
        let inputs = Some(InputRuns { first_frame: other_player_frame_count - 1, bytes: &[3, 7] });
        fixture.send(create_sender(0), Upstream { inputs, ..Upstream::default() });
        let wait_ms = fixture.run_until(|tail| tail.get_frame_count() >= 1) / 1000;
        assert!(expected_ms.contains(&wait_ms), "wait_ms is {wait_ms} with {other_player_frame_count} frames");
    }
}

#[test]
fn first_half_of_a_group_closes_180_ms_after_the_previous_group_in_a_lasting_backlog() {
    let mut fixture = Fixture::start_match();
    (fixture.group_duration_us, fixture.host.client_queue_delay_us) = (4 * TICK_US, 100_000);
    fixture.now_us = fixture.advance().unwrap();
    fixture.send_inputs(3);
    let wait_us = fixture.run_until(|tail| tail.get_frame_count() >= 1);
    assert_eq!((4 * TICK_US + wait_us, fixture.get_tail().get_slot(3)), (180_000, Slot::Missed(MissReason::Late)));
}

#[test]
fn successor_does_not_await_a_player_whose_latest_input_was_missed() {
    let mut fixture = Fixture::start_match();
    fixture.send_inputs(3);
    fixture.run_until(|tail| tail.get_frame_count() == 1);
    let (mut inputs, now_us, tail) = (Inputs::default(), fixture.now_us, fixture.get_tail());
    inputs.prepare_takeover(now_us, tail, &Presence::default());
    inputs.handle_upstream(now_us, tail, create_sender(3), &Upstream { is_playing: true, ..Upstream::default() });
    assert_eq!(inputs.find_awaited_seats(now_us, tail), SeatSet::from_count(3));
}

#[test]
fn successor_that_discards_its_inherited_schedule_does_not_wait_as_after_a_pause() {
    let mut fixture = Fixture::start_match();
    fixture.send_inputs(4);
    fixture.run_until(|tail| tail.get_frame_count() == 1);
    fixture.frame_commit_us = fixture.now_us;
    // This puts frame 0 further in the future than `MAX_SCHEDULE_LEAD_US`.
    fixture.schedule.as_mut().unwrap().origin_us += 391_000;
    fixture.call(|sequencer, context, _| *sequencer = Sequencer::new(context, sequencer.get_tail().clone(), 0));
    let inputs = Some(InputRuns { first_frame: 1, bytes: &[3, 7] });
    (0..3).for_each(|seat| fixture.send(create_sender(seat), Upstream { inputs, ..Upstream::default() }));
    let wait_us = fixture.run_until(|tail| tail.get_frame_count() >= 2);
    // Seat 3 is awaited only for the grace period of a takeover, not for the 450 ms after a pause.
    assert!(wait_us <= 200_000, "wait_us = {wait_us}");
}

#[test]
fn deposed_leaders_uncommitted_frames_supply_no_input_after_its_reelection() {
    let (mut deposed, mut successor) = (Fixture::start_match(), Fixture::start_match());
    // Seat 3's input of 7 reaches only the successor, whose frame 0 is the committed one.
    for (fixture, player_count) in [(&mut deposed, 3), (&mut successor, 4)] {
        fixture.send_inputs(player_count);
        fixture.run_until(|tail| tail.get_frame_count() == 1);
    }
    let inputs = Some(InputRuns { first_frame: 2, bytes: &[] });
    let upstream = Upstream { unchanged_frame_count: 1, inputs, ..Upstream::default() };
    deposed.call(|sequencer, context, host| {
        context.committed_frame_count = 0;
        sequencer.handle_upstream(context, create_sender(3), &upstream, host);
        context.committed_frame_count = 1;
        *sequencer = Sequencer::new(context, successor.get_tail().clone(), 0);
    });
    deposed.send(create_sender(3), upstream);
    deposed.run_until(|tail| tail.get_frame_count() == 2);
    assert_eq!(deposed.get_tail().get_slot(3), Slot::Input(&[7]));
}

#[test]
fn superseded_session_places_no_input() {
    let mut fixture = Fixture::start_match();
    fixture.send_inputs(4);
    fixture.send(Sender { session_id: SessionId(9), ..create_sender(0) }, Upstream::default());
    fixture.send_inputs(4);
    fixture.run_until(|tail| tail.get_frame_count() == 1);
    assert_eq!(fixture.get_tail().get_slot(0), Slot::Missed(MissReason::Late));
}

#[test]
fn pause_moves_the_schedule_instead_of_closing_missed_frames() {
    let mut fixture = Fixture::start_match();
    fixture.run_until(|tail| tail.get_frame_count() == 5);
    fixture.now_us += 10 * SECOND_US;
    fixture.advance();
    assert_eq!((fixture.get_tail().get_frame_count(), fixture.host.counters.rebase_total), (5, 1));
}

#[test]
fn players_get_time_to_reconnect_only_if_frames_have_stopped() {
    for (idle_us, expected_us) in [(50_000, 100_000), (SECOND_US, 450_000)] {
        let mut fixture = Fixture::start_match();
        fixture.run_until(|tail| tail.get_frame_count() == 5);
        fixture.now_us += 10 * SECOND_US;
        fixture.frame_commit_us = fixture.now_us - idle_us;
        let start_us = fixture.now_us;
        loop {
            fixture.send_inputs(0);
            fixture.advance();
            if fixture.host.counters.rebase_total > 0 {
                break;
            }
            fixture.now_us += 10_000;
        }
        assert_eq!(fixture.now_us - start_us, expected_us);
    }
}

#[test]
fn silent_seats_expire_and_abandon_the_match() {
    let mut fixture = Fixture::start_match();
    assert!((20 * SECOND_US..21 * SECOND_US).contains(&fixture.run_until(History::has_ended)));
    assert!(matches!(fixture.get_tail().get_phase(), Phase::Ended(end) if end.reason == EndReason::Abandoned));
    assert_eq!(fixture.host.counters.expired_seat_total, 4);
}

#[test]
fn end_waits_for_the_final_checksums_until_its_timeout() {
    for (checksums, expected_us) in [(&[1, 1, 2, 1][..], 0), (&[1, 1, 2], FINAL_CHECKSUM_TIMEOUT_US)] {
        let mut fixture = Fixture::start_match();
        fixture.run_until(|tail| tail.get_frame_count() == 1);
        fixture.call(|sequencer, context, host| sequencer.stop(context.replica, EndReason::Requested, host));
        for (seat, checksum) in checksums.iter().enumerate() {
            let batch = ChecksumBatch { checksums: &[[*checksum; 4]], is_final: true, ..ChecksumBatch::default() };
            fixture.send(
                create_sender(seat),
                Upstream { checksums: Some(batch), is_leaving: true, ..Upstream::default() },
            );
        }
        assert_eq!(fixture.run_until(History::has_ended), expected_us);
        let (tail, expected_seats) = (fixture.get_tail(), SeatSet::from_count(checksums.len()));
        assert!(matches!(tail.get_phase(), Phase::Ended(end) if end.reporting_seats == expected_seats));
        assert_eq!((tail.get_frame_count(), tail.get_desync().unwrap().minority), (1, SeatSet::from_seat(2)));
        assert!(!tail.get_seats().iter().any(SeatState::is_closed));
    }
}

#[test]
fn kicked_players_final_checksums_do_not_count_for_the_next_generation() {
    let mut fixture = Fixture::start_match();
    fixture.send_inputs(4);
    fixture.run_until(|tail| tail.get_frame_count() == 1);
    let batch = ChecksumBatch { checksums: &[[1; 4]], is_final: true, ..ChecksumBatch::default() };
    (0..4)
        .for_each(|seat| fixture.send(create_sender(seat), Upstream { checksums: Some(batch), ..Upstream::default() }));
    for control in
        [Control::Kick { seat: 3, generation: 0 }, Control::Reopen { seat: 3, generation: 0, players: Vec::new() }]
    {
        fixture.call(|sequencer, context, host| sequencer.append_control(context, &control, host)).unwrap();
    }
    fixture.send(Sender { generation: 1, session_id: SessionId(9), ..create_sender(3) }, Upstream::default());
    fixture.call(|sequencer, context, host| sequencer.stop(context.replica, EndReason::Requested, host));
    let wait_us = fixture.run_until(History::has_ended);
    let Phase::Ended(end) = fixture.get_tail().get_phase() else { unreachable!() };
    assert_eq!((wait_us, end.reporting_seats), (FINAL_CHECKSUM_TIMEOUT_US, SeatSet::from_count(3)));
}

/// Returns a leader that received each seat's outcome and final checksums during a transfer, which has timed out.
fn submit_outcomes_during_failed_transfer() -> Fixture {
    let mut fixture = Fixture::start_match();
    fixture.send_inputs(4);
    fixture.run_until(|tail| tail.get_frame_count() == 1);
    acknowledge_log(&mut fixture.replica, fixture.now_us, &mut fixture.host);
    fixture.replica.transfer_leadership(fixture.now_us, None, &mut fixture.host).unwrap();
    let mut actions = Vec::new();
    Action::Outcome { frame: 0, text: "draw" }.encode(&mut actions);
    let checksums = Some(ChecksumBatch { checksums: &[[1; 4]], is_final: true, ..ChecksumBatch::default() });
    for seat in 0..4 {
        fixture.send(create_sender(seat), Upstream { checksums, actions: &actions, ..Upstream::default() });
    }
    assert!(!fixture.replica.can_propose());
    fixture.now_us += SECOND_US;
    fixture.replica.advance(fixture.now_us, &mut fixture.host);
    assert!(fixture.replica.can_propose());
    fixture
}

/// Ends the match, and returns the seats that reported the last checksum and the seats that have an outcome.
fn end_match(mut fixture: Fixture) -> (SeatSet, SeatSet) {
    fixture.call(|sequencer, context, host| sequencer.stop(context.replica, EndReason::Requested, host));
    fixture.run_until(History::has_ended);
    let tail = fixture.get_tail();
    let Phase::Ended(end) = tail.get_phase() else { unreachable!() };
    (end.reporting_seats, (0..4).filter(|seat| tail.get_outcome(SeatSet::from_seat(*seat)).is_some()).collect())
}

#[test]
fn outcomes_received_during_a_failed_transfer_precede_the_end() {
    let expected_seats = SeatSet::from_count(4);
    assert_eq!(end_match(submit_outcomes_during_failed_transfer()), (expected_seats, expected_seats));
}

#[test]
fn kicked_players_deferred_outcome_does_not_count_for_the_next_generation() {
    let mut fixture = submit_outcomes_during_failed_transfer();
    for control in
        [Control::Kick { seat: 3, generation: 0 }, Control::Reopen { seat: 3, generation: 0, players: Vec::new() }]
    {
        fixture.call(|sequencer, context, host| sequencer.append_control(context, &control, host)).unwrap();
    }
    fixture.send(Sender { generation: 1, session_id: SessionId(9), ..create_sender(3) }, Upstream::default());
    let expected_seats = SeatSet::from_count(3);
    assert_eq!(end_match(fixture), (expected_seats, expected_seats));
}

#[test]
fn pause_ends_at_its_limit_and_a_repeated_request_does_not_start_another() {
    let mut fixture = Fixture::start_match();
    let toggle_pause = |fixture: &mut Fixture, pause_change_count| {
        let control = Control::TogglePause { pause_change_count };
        fixture.call(|sequencer, context, host| sequencer.append_control(context, &control, host))
    };
    assert_eq!(toggle_pause(&mut fixture, 0), Ok(()));
    assert_eq!(fixture.run_until(|tail| !tail.is_paused()), u64::from(framelog_protocol::MAX_PAUSED_MS) * 1000);
    assert_eq!(fixture.get_tail().get_frame_count(), 0);
    assert_eq!(toggle_pause(&mut fixture, 0), Ok(()));
    assert_eq!(toggle_pause(&mut fixture, 2), Err(framelog_protocol::ControlError::PauseLimit));
    assert!(fixture.run_until(|tail| tail.get_frame_count() == 1) < SECOND_US);
}
