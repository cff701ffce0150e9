use framelog_protocol::{End, EndReason, SessionId};

use super::*;
use crate::test_support::*;

/// The window and its margin.
const WINDOW_US: u64 = SETTINGS.reconnect_window_ms as u64 * 1000 + EXPIRY_MARGIN_US;

const SEATS: SeatSet = SeatSet(1);
/// When the newest frame was committed.
const FRAME_US: u64 = 15 * SECOND_US;
/// What the log alone leaves of the window: the first absent frame stands for the presence timeout.
const LOGGED_REMAINDER_US: u64 = 5 * SECOND_US + TICK_US - 250_000 + EXPIRY_MARGIN_US;

/// A replica whose log shows seat 0 as absent for 15 s.
struct Fixture {
    presence: Presence,
    committed: CommittedLog,
    timers: Timers,
    replica: Replica,
    host: TestHost,
    schedule: Option<Schedule>,
}

impl Fixture {
    fn new() -> Self {
        let ((replica, host), (presence, timers)) = (create_leader(), Default::default());
        let schedule = Some(Schedule { id: 1, origin_us: TICK_US as i64 });
        let mut fixture = Self { presence, committed: start_match(), timers, replica, host, schedule };
        commit_frames(&mut fixture.committed, FRAME_US, FRAME_US, SlotKind::Absent);
        fixture.handle_changes(0, LogChanges::default());
        fixture.presence.cold.hello_seats = SEATS;
        fixture
    }

    fn handle_changes(&mut self, now_us: u64, changes: LogChanges) {
        self.presence.handle_log_changes(now_us, changes, &self.committed, &self.replica, &mut self.timers);
    }

    fn handle_contact(&mut self, now_us: u64, queue_delay_us: u64) {
        let arrival = Arrival { now_us, queue_delay_us, is_at_leader: true, schedule: self.schedule };
        self.presence.handle_contact(arrival, SEATS, &self.committed, &mut self.timers);
    }

    fn send_reports(&mut self, now_us: u64) -> Option<u64> {
        self.presence.send_reports(now_us, &self.committed, &mut self.replica, &mut self.host)
    }

    /// Returns the rest of the window for a leader that closes the newest frame at `now_us`.
    fn get_remainder_us(&self, now_us: u64, queue_delay_us: u64) -> u64 {
        self.presence.get_time_to_expiry_us(
            now_us,
            queue_delay_us,
            self.committed.get_history().unwrap(),
            now_us,
            SEATS,
        )
    }
}

#[test]
fn pause_does_not_shorten_the_logged_window_and_any_backlog_postpones_it() {
    let fixture = Fixture::new();
    assert_eq!(fixture.get_remainder_us(FRAME_US + 60 * SECOND_US, 0), LOGGED_REMAINDER_US);
    assert_eq!(fixture.get_remainder_us(FRAME_US, 9 * SECOND_US), LOGGED_REMAINDER_US + 9 * SECOND_US);
}

#[test]
fn queued_datagram_counts_from_the_start_of_the_stall() {
    let mut fixture = Fixture::new();
    fixture.handle_contact(FRAME_US, 2 * SECOND_US);
    assert_eq!(fixture.get_remainder_us(FRAME_US, 0), WINDOW_US - 2 * SECOND_US + QUEUE_MARGIN_US);
}

#[test]
fn contact_is_reported_until_the_log_shows_it_and_is_not_passed_on() {
    let (mut sender, mut receiver) = (Fixture::new(), Fixture::new());
    sender.handle_contact(FRAME_US, 0);
    assert!(sender.timers.is_due(Timer::ContactReport, FRAME_US));
    assert_eq!(sender.send_reports(FRAME_US), Some(FRAME_US + REPORT_INTERVAL_US));
    let Ok(Some(RoomMessage::Contact(report))) = RoomMessage::decode(&sender.host.room_messages[0]) else {
        panic!("no report")
    };
    receiver.presence.handle_report(FRAME_US, report, &receiver.committed);
    assert_eq!(receiver.get_remainder_us(FRAME_US, 0), WINDOW_US);
    assert_eq!((receiver.presence.take_unrecorded_seats(), receiver.send_reports(FRAME_US)), (SEATS, None));

    commit_frames(&mut sender.committed, FRAME_US + TICK_US, TICK_US, SlotKind::Late);
    assert_eq!(sender.send_reports(FRAME_US + REPORT_INTERVAL_US), None);
}

#[test]
fn contact_survives_a_clock_jump_and_a_restart() {
    let mut fixture = Fixture::new();
    fixture.handle_contact(FRAME_US, 0);
    assert_eq!(fixture.get_remainder_us(FRAME_US + 60 * SECOND_US, 0), WINDOW_US);
    fixture.send_reports(FRAME_US);
    fixture.presence = Presence::default();
    fixture.handle_changes(0, LogChanges { has_recovered: true, ..LogChanges::default() });
    assert_eq!(fixture.get_remainder_us(0, 0), WINDOW_US);
}

#[test]
fn ended_room_serves_and_awaits_a_player_until_its_window_passes_or_it_has_finished() {
    let mut fixture = Fixture::new();
    let end = End { reason: EndReason::Requested, last_agreed_frame: None, reporting_seats: SeatSet::EMPTY };
    let changes = commit_entry(&mut fixture.committed, FRAME_US, Entry::Ended(end));
    fixture.handle_changes(FRAME_US, changes);
    fixture.presence.mark_finished(SeatSet(0b1110), 0);
    let assert_is_served = |Fixture { presence, committed, .. }: &Fixture, now_us, expected| {
        let (history, relaunched) =
            (committed.get_history().unwrap(), Sender { session_id: SessionId(9), ..create_sender(0) });
        assert_eq!(presence.get_access(now_us, 0, history, relaunched) == Access::Seated, expected, "{now_us} us");
        assert_eq!(presence.has_unfinished_players(now_us, history), expected, "{now_us} us");
    };
    assert_is_served(&fixture, FRAME_US + LOGGED_REMAINDER_US - 1, true);
    assert_is_served(&fixture, FRAME_US + LOGGED_REMAINDER_US, false);
    fixture.handle_contact(19 * SECOND_US, 0);
    assert_is_served(&fixture, 19 * SECOND_US + WINDOW_US - 1, true);
    assert_is_served(&fixture, 19 * SECOND_US + WINDOW_US, false);
    fixture.presence.mark_finished(SEATS, 0);
    assert_is_served(&fixture, 20 * SECOND_US, false);
}

#[test]
fn finished_flag_does_not_pass_to_the_next_player_of_a_seat() {
    let mut fixture = Fixture::new();
    fixture.presence.mark_finished(SEATS, 0);
    let end = End { reason: EndReason::Requested, last_agreed_frame: None, reporting_seats: SeatSet::EMPTY };
    let claim = Entry::Claimed { seats: SEATS, session_id: SessionId(8) };
    for entry in [Entry::Kicked { seats: SEATS }, Entry::Reopened { seats: SEATS }, claim, Entry::Ended(end)] {
        let changes = commit_entry(&mut fixture.committed, FRAME_US, entry);
        fixture.handle_changes(FRAME_US, changes);
    }
    let relaunched = Sender { session_id: SessionId(9), generation: 1, ..create_sender(0) };
    let history = fixture.committed.get_history().unwrap();
    assert_eq!(fixture.presence.get_access(FRAME_US, 0, history, relaunched), Access::Seated);
}

#[test]
fn stopped_clock_does_not_extend_the_window_of_a_brief_return() {
    let (mut sender, mut receiver, stop_us) = (Fixture::new(), Fixture::new(), 2 * SECOND_US);
    sender.handle_contact(FRAME_US, 0);
    commit_frames(&mut sender.committed, FRAME_US, stop_us, SlotKind::Absent);
    commit_frames(&mut receiver.committed, FRAME_US + stop_us, stop_us, SlotKind::Absent);
    sender.send_reports(FRAME_US);
    let Ok(Some(RoomMessage::Contact(report))) = RoomMessage::decode(&sender.host.room_messages[0]) else {
        panic!("no report")
    };
    receiver.presence.handle_report(FRAME_US + stop_us, report, &receiver.committed);
    let remainder_us = receiver.get_remainder_us(FRAME_US + stop_us, 0);
    assert!(remainder_us < WINDOW_US - stop_us + MAX_ALLOWANCE_US, "a stopped clock extends the window");
}

#[test]
fn contact_with_a_lagging_replica_has_the_whole_window() {
    let (mut sender, mut receiver, lag_us) = (Fixture::new(), Fixture::new(), 2 * SECOND_US);
    commit_frames(&mut sender.committed, FRAME_US + lag_us, TICK_US, SlotKind::Absent);
    commit_frames(&mut receiver.committed, FRAME_US + lag_us, lag_us, SlotKind::Absent);
    sender.handle_contact(FRAME_US + lag_us, 0);
    sender.send_reports(FRAME_US + lag_us);
    let Ok(Some(RoomMessage::Contact(report))) = RoomMessage::decode(&sender.host.room_messages[0]) else {
        panic!("no report")
    };
    receiver.presence.handle_report(FRAME_US + lag_us, report, &receiver.committed);
    assert_eq!(receiver.get_remainder_us(FRAME_US + lag_us, 0), WINDOW_US);
}
