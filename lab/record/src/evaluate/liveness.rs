//! The promises about answers: the reconnect window (P5 to P7, P22), finished matches (P15) and joins (P20).

use framelog_scenario::{ClientRole, JOIN_TIMEOUT_MARGIN_US, RoomPlan, Scenario};

use super::reachability::Reachability;
use super::windows::RoomWindows;
use crate::ViolationKind::*;
use crate::series::Interval;
use crate::summary::{ClientSummary, MIN_SILENCE_US, Outcome, RoomSummary, Seconds};
use crate::violation::Violations;
use crate::{AbsenceKind, CreationReply, Expectation, RefusalReason, Role, Timeline};

/// After a silence up to this long a client must get its seat back.
const MUST_ACCEPT_US: u64 = 20_000_000;
/// After a silence at least this long a client must be refused.
const MUST_REFUSE_US: u64 = 21_000_000;
/// A failover may stop the reconnect timer for as long as it may stall the room.
const FAILOVER_MARGIN_US: u64 = 300_000;
/// A probe, a handshake with a restarted replica and a request for entries, at 300 ms of round trip.
const RECONNECT_US: u64 = 1_000_000;
/// An ended room stays readable at least this long.
const ENDED_ROOM_RETENTION_US: u64 = 60_000_000;
/// A client that the run stops sooner than this after its attempt or return is not owed an answer.
const ANSWER_TIMEOUT_US: u64 = 10_000_000;
/// A match that is this far behind its schedule when its end is requested has hung.
const MAX_MATCH_DELAY_US: u64 = 5_000_000;

/// How a room's match ended, for `matches_completed_share_min`.
#[derive(PartialEq, Eq)]
pub(super) enum MatchOutcome {
    /// The room was not admitted, or no player was left.
    Abandoned,
    Completed,
    Incomplete,
}

pub(super) struct LivenessChecker<'a> {
    pub room: &'a RoomSummary,
    pub windows: &'a RoomWindows<'a>,
    pub scenario: &'a Scenario,
    pub timeline: &'a Timeline,
    pub harness_stalls: &'a [Interval],
    pub violations: &'a mut Violations,
}

impl LivenessChecker<'_> {
    pub fn check_room(&mut self) -> MatchOutcome {
        let room = self.room;
        if room.creation_reply.is_none() && room.lifetime.get_duration_us() >= ANSWER_TIMEOUT_US {
            let label = room.get_label(None);
            self.violations.add(UnansweredJoins, format_args!("{label}: the creation request got no answer"));
        }
        self.check_idempotency();
        self.check_spectator_token();
        for client in room.clients.iter().filter(|client| client.info.role != Role::Intruder && !client.info.is_faulty)
        {
            self.check_join(client);
            if client.info.role.get_seat().is_some() {
                self.check_refusal(client);
                self.check_late_return(client);
                self.check_playing_again(client);
            }
        }
        match room.creation_reply {
            Some((_, CreationReply::Admitted { .. })) => self.check_completion(),
            _ => MatchOutcome::Abandoned,
        }
    }

    fn report(&mut self, kind: crate::ViolationKind, client: &ClientSummary, detail: std::fmt::Arguments) {
        let (label, frame_count) = (self.room.get_label(Some(client.info.role)), client.delivered_frame_count);
        self.violations.add(kind, format_args!("{label}, after {frame_count} frames: {detail}"));
    }

    fn iter_absences(&self, client: &ClientSummary) -> impl Iterator<Item = Interval> {
        client.iter_absence_times(self.room.get_client_end_us(client), None)
    }

    /// Returns the duration of the client's last downlink outage, unless the client had the time to reconnect after it.
    /// An outage that was due during another one starts 1 µs after that has ended.
    fn get_final_downlink_outage_us(&self, client: &ClientSummary) -> u64 {
        let end_us = self.room.get_client_end_us(client);
        let outages = client
            .iter_absence_times(end_us, Some(AbsenceKind::DownlinkDown))
            .map(|time| Interval::new(time.start_us, time.end_us + 1));
        let mut receiving_times = Interval::new(self.room.lifetime.start_us, end_us).subtract(outages);
        let reconnect = receiving_times.pop_if(|time| time.end_us == end_us && time.get_duration_us() < RECONNECT_US);
        receiving_times.last().map_or(0, |time| reconnect.map_or(end_us, |time| time.start_us) - time.end_us)
    }

    /// Returns whether a fault that may end rooms hit this one, and the room confirmed no input after its window.
    fn is_abort_allowed(&self, client: &ClientSummary) -> bool {
        let input_times = self.room.clients.iter().map(ClientSummary::get_last_confirmed_input_us);
        let running_us = input_times.fold(self.room.lifetime.start_us, u64::max);
        let mut windows = self.windows.select_fault_windows(|fault| fault.record.expect == Expectation::Abort);
        windows.any(|window| window.start_us < self.room.get_client_end_us(client) && running_us < window.end_us)
    }

    /// Iterates over the other sessions of the client's seat whose claim can have taken effect during `time`.
    fn iter_competing_sessions<'a>(
        &'a self,
        client: &'a ClientSummary,
        time: Interval,
    ) -> impl Iterator<Item = &'a ClientSummary> {
        self.room.clients.iter().filter(move |other| {
            other.info.role.get_seat() == client.info.role.get_seat()
                && !std::ptr::eq(*other, client)
                && other.first_attempt_us <= time.end_us
                && time.start_us < self.room.get_client_end_us(other) + ANSWER_TIMEOUT_US
        })
    }

    fn get_longest_outage_us(&self, client: &ClientSummary) -> u64 {
        let Self { room, timeline, harness_stalls, .. } = *self;
        Reachability { room, client, timeline, harness_stalls }.get_longest_outage_us()
    }

    /// Returns the times in which the service owes no progress.
    fn iter_excused_times(&self) -> impl Iterator<Item = Interval> {
        self.windows.select_permitted_pauses().chain(self.harness_stalls.iter().copied())
    }

    /// Like `iter_excused_times`, without the time in which the room confirmed new inputs despite a fault.
    fn iter_excused_pauses(&self) -> impl Iterator<Item = Interval> {
        let select_pauses = |window: Interval| {
            self.room
                .pauses
                .iter()
                .filter(move |pause| pause.overlaps(window))
                .map(move |pause| pause.intersect(window))
        };
        self.windows.select_permitted_pauses().flat_map(select_pauses).chain(self.harness_stalls.iter().copied())
    }

    /// Returns the parts of the permitted pauses in which no player was connected, so that the record cannot show a pause.
    fn iter_unobserved_fault_times(&self) -> impl Iterator<Item = Interval> {
        let players = self.room.clients.iter().filter(|client| client.info.role.get_seat().is_some());
        let connected_times = Vec::from_iter(players.flat_map(|player| {
            let end_us = self.room.get_client_end_us(player);
            Interval::new(player.joined_us.unwrap_or(end_us), end_us).subtract(self.iter_absences(player))
        }));
        self.windows.select_permitted_pauses().flat_map(move |window| window.subtract(connected_times.iter().copied()))
    }

    /// P20: a repeated creation request makes one room, under any fault. A server that cannot tell must refuse.
    fn check_idempotency(&mut self) {
        let Some((reply_us, room_id)) = self.room.second_creation else { return };
        let (label, time) = (self.room.get_label(None), Seconds(reply_us));
        let message =
            format_args!("{label}: a repeated creation request made a second room, {room_id:016x}, at {time}");
        self.violations.add(UnansweredJoins, message);
    }

    /// P20: a spectator starts only once it has a token, so a room in which none started got no answer to that request.
    fn check_spectator_token(&mut self) {
        let room = self.room;
        let (Some((created_us, _)), Some(play_time)) = (room.creation_reply, room.play_time) else { return };
        if room.info.arrival.spectator_count == 0
            || room.clients.iter().any(|client| client.info.role == Role::Spectator)
        {
            return;
        }
        let plan = RoomPlan::new(self.scenario, room.info.arrival);
        let spectators = plan.clients.iter().filter(|client| client.role == ClientRole::Spectator);
        let Some(join_delay_us) = spectators.filter_map(|client| client.join_delay_us).min() else { return };
        let end_us = play_time.end_us.min(room.end_requested_us.unwrap_or(u64::MAX));
        if Interval::new(created_us, end_us).get_uncovered_us(self.iter_excused_times())
            >= join_delay_us + ANSWER_TIMEOUT_US
        {
            let label = room.get_label(None);
            self.violations.add(UnansweredJoins, format_args!("{label}: the spectator token request got no answer"));
        }
    }

    /// P20: every join is answered.
    fn check_join(&mut self, client: &ClientSummary) {
        let wait =
            Interval::new(client.first_attempt_us, client.joined_us.unwrap_or(self.room.get_client_end_us(client)));
        let drops = client.attempts.iter_link_outages();
        let wait_us = wait.get_uncovered_us(self.iter_excused_times().chain(drops).chain(self.iter_absences(client)));
        if wait_us >= ANSWER_TIMEOUT_US && !self.is_abort_allowed(client) {
            let detail = format_args!("the join at {} got no answer in {}", Seconds(wait.start_us), Seconds(wait_us));
            self.report(UnansweredJoins, client, detail);
        }
    }

    /// P5, P19: a client with a valid token is refused only after the reconnect window, or for a newer session.
    fn check_refusal(&mut self, client: &ClientSummary) {
        let Some((refused_us, Outcome::Refused(reason))) = client.outcome else { return };
        // The stream checker has matched this refusal with its request.
        if reason == RefusalReason::Kicked {
            return;
        }
        let outage_us = self.get_longest_outage_us(client);
        let is_superseded =
            |rival: &ClientSummary| matches!(rival.outcome, Some((_, Outcome::Refused(RefusalReason::Superseded))));
        let competitors_until =
            |end_us| self.iter_competing_sessions(client, Interval::new(client.get_last_confirmed_input_us(), end_us));
        // The session that took the seat may lose it to a later one.
        let rivals = || competitors_until(u64::MAX).filter(|_| competitors_until(refused_us).next().is_some());
        let has_winning_competitor = rivals().any(|rival| !is_superseded(rival));
        // An app restart makes a third session, which can supersede the rival and then be superseded by nobody.
        let has_restarted_competitor = reason == RefusalReason::Superseded
            && rivals().any(|rival| rival.first_restart_us.is_some_and(|time_us| time_us <= refused_us));
        // A room can end before a join that the client's own link or a pause has held up.
        let wait = Interval::new(client.first_attempt_us, refused_us);
        // Every client is silent before its first attempt, which delays nothing.
        let is_delay = |silence: &Interval| silence.intersect(wait).get_duration_us() >= MIN_SILENCE_US;
        let is_join_delayed = !client.absences.is_empty()
            || client.attempts.silences.iter().any(is_delay)
            || self.windows.overlaps_pause(wait);
        let mut input_times = self.room.clients.iter().filter_map(|other| other.confirmed_input_times);
        let has_continued = input_times.any(|times| times.end_us > refused_us);
        let has_ended = reason == RefusalReason::Other
            && client.joined_us.is_none()
            && !has_continued
            && (self.room.end_requested_us.is_some_and(|requested_us| requested_us <= refused_us)
                || is_join_delayed
                || self.has_match_preceded_tokens());
        if outage_us <= MUST_ACCEPT_US
            && !has_winning_competitor
            && !has_restarted_competitor
            && !has_ended
            && !self.is_abort_allowed(client)
        {
            let (time, outage) = (Seconds(refused_us), Seconds(outage_us));
            let detail = format_args!("was refused at {time} with {reason:?}, but its longest silence was {outage}");
            self.report(SeatViolations, client, detail);
        }
    }

    /// Returns whether the tokens came so late that the room can have reached its join timeout, and then its last frame,
    /// before the scripted joins.
    fn has_match_preceded_tokens(&self) -> bool {
        let room = self.room;
        let match_us = u64::from(room.info.frame_limit) * room.get_period_us();
        let earliest_end_us = room.lifetime.start_us + JOIN_TIMEOUT_MARGIN_US + match_us;
        room.creation_reply.is_some_and(|(reply_us, _)| reply_us >= earliest_end_us)
    }

    /// P7: a client that returns after the reconnect window gets a refusal, and neither a seat nor silence.
    fn check_late_return(&mut self, client: &ClientSummary) {
        let Some(play_time) = self.room.play_time else {
            return;
        };
        let failovers = self.windows.select_fault_windows(|fault| fault.record.expect == Expectation::Failover);
        let unreachable_times: Vec<_> = failovers
            .map(|window| Interval::new(window.start_us, window.start_us + FAILOVER_MARGIN_US))
            .chain(self.iter_excused_pauses())
            .chain(self.iter_unobserved_fault_times())
            .chain(self.room.stalls.iter().copied())
            .collect();
        for silence in &client.attempts.silences {
            let silence_us = silence.intersect(play_time).get_uncovered_us(unreachable_times.iter().copied());
            if silence_us <= MUST_ACCEPT_US || self.iter_competing_sessions(client, *silence).next().is_some() {
                continue;
            }
            let (returned_us, silence) = (silence.end_us, Seconds(silence_us));
            let is_seated = client.confirmed_input_times.is_some_and(|times| times.end_us >= returned_us);
            let present_times =
                Interval::new(returned_us, self.room.get_client_end_us(client)).subtract(self.iter_absences(client));
            let is_ignored = !is_seated
                && matches!(client.outcome, None | Some((_, Outcome::Aborted)))
                && present_times.into_iter().map(Interval::get_duration_us).sum::<u64>() >= ANSWER_TIMEOUT_US
                && returned_us + ANSWER_TIMEOUT_US < play_time.end_us + ENDED_ROOM_RETENTION_US
                && !self.is_abort_allowed(client);
            if (is_seated && silence_us >= MUST_REFUSE_US) || is_ignored {
                let answer = if is_seated { "got its seat back" } else { "got no refusal" };
                let detail = format_args!("{answer} at {}, after a silence of {silence}", Seconds(returned_us));
                return self.report(SeatViolations, client, detail);
            }
        }
    }

    /// P22: a client that returns in time has its inputs confirmed again.
    fn check_playing_again(&mut self, client: &ClientSummary) {
        let Some((absence, restored_us)) =
            client.absences.last().and_then(|absence| Some((absence, absence.restored_us?)))
        else {
            return;
        };
        let Some(input_times) = client.confirmed_input_times else { return };
        let frame_count = self.room.frame_count.saturating_sub(absence.restored_frame_count);
        let play_time = self.room.play_time.map(|time| Interval::new(restored_us, time.end_us));
        let play_us = play_time.map_or(0, |time| time.get_uncovered_us(self.iter_excused_pauses()));
        let is_overdue = play_us.min(u64::from(frame_count) * self.room.get_period_us()) >= ANSWER_TIMEOUT_US;
        // Frames from before a requested end can reach their first client much later, once they are stable.
        let has_stopped = self.room.end_requested_us.is_some_and(|requested_us| requested_us <= restored_us)
            && self.room.clients.iter().all(|other| other.get_last_confirmed_input_us() < restored_us);
        if input_times.end_us < restored_us
            && is_overdue
            && !has_stopped
            && matches!(client.outcome, None | Some((_, Outcome::Completed)))
            && self.iter_competing_sessions(client, Interval::new(input_times.end_us, u64::MAX)).next().is_none()
            && self.get_longest_outage_us(client) <= MUST_ACCEPT_US
        {
            let time = Seconds(restored_us);
            let detail = format_args!("returned at {time}, but none of the next {frame_count} frames holds its input");
            self.report(SeatViolations, client, detail);
        }
    }

    /// Returns whether the match was cut to `frame_count` frames by a request, and not because it had hung or run slowly.
    fn has_ended_on_request(&self, frame_count: u32) -> bool {
        let room = self.room;
        let (Some(requested_us), Some((created_us, _))) = (room.end_requested_us, room.creation_reply) else {
            return false;
        };
        let join_timeout_us =
            u64::from(RoomPlan::new(self.scenario, room.info.arrival).settings.join_timeout_ms) * 1000;
        // A new leader may start the join timeout again.
        let window_ends =
            self.windows.select_fault_windows(|fault| fault.window.start_us < requested_us).map(|window| window.end_us);
        let due_us = window_ends.fold(created_us, u64::max).saturating_add(join_timeout_us);
        let start_us = room.play_time.map_or(due_us, |time| time.start_us.min(due_us));
        let play_us = Interval::new(start_us, requested_us).get_uncovered_us(self.iter_excused_times());
        play_us < u64::from(frame_count) * room.get_period_us() + MAX_MATCH_DELAY_US
    }

    /// P15, P21: every player who stayed reaches the last frame, or is told of an end that a fault explains.
    fn check_completion(&mut self) -> MatchOutcome {
        let room = self.room;
        let is_cut_short = room
            .final_frame_count
            .is_some_and(|count| count < room.info.frame_limit && !self.has_ended_on_request(count));
        let mut match_outcome = MatchOutcome::Abandoned;
        let mut is_reported = false;
        for client in &room.clients {
            let is_player = client.info.role.get_seat().is_some();
            let end_us = self.room.get_client_end_us(client);
            let is_returning = client.absences.last().is_some_and(|absence| {
                client.outcome.is_none()
                    && absence.restored_us.is_none_or(|time_us| time_us + ANSWER_TIMEOUT_US > end_us)
            });
            // A client beyond the reconnect window is owed a refusal, which `check_late_return` verifies.
            let is_exempt =
                is_returning || client.info.is_faulty || self.get_longest_outage_us(client) > MUST_ACCEPT_US;
            let problem = match client.outcome.map(|(_, outcome)| outcome) {
                Some(Outcome::Completed) if !is_cut_short => {
                    if is_player {
                        match_outcome = MatchOutcome::Completed;
                    }
                    continue;
                }
                _ if is_exempt || client.joined_us.is_none() => continue,
                Some(Outcome::Quit | Outcome::Refused(_)) => continue,
                Some(Outcome::Completed) if !is_player => continue,
                Some(Outcome::Aborted) if self.get_final_downlink_outage_us(client) > MUST_ACCEPT_US => continue,
                Some(Outcome::Completed) if room.end_requested_us.is_some() => "the match had hung, and was ended",
                Some(Outcome::Completed) => "the service ended the match early",
                Some(Outcome::Aborted) => "the client gave up on the room",
                None => "the room is stuck: the client was still waiting",
            };
            if is_player && match_outcome == MatchOutcome::Abandoned {
                match_outcome = MatchOutcome::Incomplete;
            }
            if !(is_reported || client.outcome.is_some() && self.is_abort_allowed(client)) {
                let (frame_count, frame_limit, time) = (room.frame_count, room.info.frame_limit, Seconds(end_us));
                let last_time = Seconds(room.play_time.map_or(0, |play_time| play_time.end_us));
                let detail = format_args!(
                    "{problem} at {time}; the room confirmed {frame_count} of {frame_limit} frames, the last at {last_time}"
                );
                self.report(UnexplainedRoomLosses, client, detail);
                is_reported = true;
            }
        }
        match_outcome
    }
}
