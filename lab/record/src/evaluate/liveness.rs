//! The promises about answers: the reconnect window (P5 to P7, P22), finished matches (P15) and joins (P20).

use framelog_scenario::JOIN_TIMEOUT_MARGIN_US;

use super::windows::RoomWindows;
use crate::ViolationKind::*;
use crate::series::Interval;
use crate::summary::{ClientSummary, MIN_SILENCE_US, Outcome, RoomSummary, Seconds};
use crate::violation::Violations;
use crate::{AbsenceKind, CreationReply, Expectation, RefusalReason, Role, Timeline};

/// After a silence up to this long a client must get its seat back.
const MUST_ACCEPT_US: u64 = 19_500_000;
/// After a silence at least this long a client must be refused.
const MUST_REFUSE_US: u64 = 21_000_000;
/// A failover may stop the reconnect timer for as long as it may stall the room.
const FAILOVER_ALLOWANCE_US: u64 = 300_000;
/// With all servers running, a return of this length reaches one that knows the client.
const MAX_LOST_RETURN_US: u64 = 500_000;
/// An ended room stays readable at least this long.
const ENDED_ROOM_RETENTION_US: u64 = 60_000_000;
/// A client that the run stops sooner than this after its attempt or return is not owed an answer.
const ANSWER_TIMEOUT_US: u64 = 10_000_000;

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
    pub timeline: &'a Timeline,
    pub violations: &'a mut Violations,
}

impl LivenessChecker<'_> {
    pub fn check_room(&mut self) -> MatchOutcome {
        let room = self.room;
        if room.creation_reply.is_none() && room.lifetime.get_duration_us() >= ANSWER_TIMEOUT_US {
            let message = format_args!("{}: the creation request got no answer", room.get_label(None));
            self.violations.add(UnansweredJoins, message);
        }
        self.check_idempotency();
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

    fn get_end_us(&self, client: &ClientSummary) -> u64 {
        client.outcome.map_or(self.room.lifetime.end_us, |(time_us, _)| time_us)
    }

    fn iter_absences(&self, client: &ClientSummary) -> impl Iterator<Item = Interval> {
        let end_us = self.get_end_us(client);
        client
            .absences
            .iter()
            .map(move |absence| Interval::new(absence.start_us, absence.restored_us.unwrap_or(end_us)))
    }

    fn iter_downlink_outages(&self, client: &ClientSummary) -> impl Iterator<Item = Interval> {
        (self.iter_absences(client).zip(&client.absences))
            .filter_map(|(time, absence)| (absence.kind == AbsenceKind::DownlinkDown).then_some(time))
    }

    /// Returns for how long the client's downlink had been down at its end. An outage that was due during another one
    /// starts 1 µs after that has ended.
    fn get_final_downlink_outage_us(&self, client: &ClientSummary) -> u64 {
        let end_us = self.get_end_us(client);
        let outages = self.iter_downlink_outages(client).map(|time| Interval::new(time.start_us, time.end_us + 1));
        let receiving_times = Interval::new(self.room.lifetime.start_us, end_us).subtract(outages);
        receiving_times.last().map_or(0, |time| end_us - time.end_us)
    }

    fn is_abort_allowed(&self, client: &ClientSummary) -> bool {
        self.windows.overlaps_abort(Interval::new(self.room.lifetime.start_us, self.get_end_us(client)))
    }

    fn iter_rival_sessions<'a>(&'a self, client: &'a ClientSummary) -> impl Iterator<Item = &'a ClientSummary> {
        let seat = client.info.role.get_seat();
        self.room
            .clients
            .iter()
            .filter(move |other| other.info.role.get_seat() == seat && !std::ptr::eq(*other, client))
    }

    /// Returns the longest time for which the client may have been unable to reach the service or to acknowledge.
    fn get_longest_outage_us(&self, client: &ClientSummary) -> u64 {
        let end_us = self.get_end_us(client);
        let downlink_outages = self.iter_downlink_outages(client);
        let blocked_times =
            self.windows.faults.iter().map(|fault| fault.record).filter(|fault| fault.drops_client_packets);
        // One blocked server among reachable ones is a failover, and no excuse for losing a seat.
        let blocked_times = (blocked_times
            .filter(|fault| !matches!(fault.expect, Expectation::None | Expectation::Failover)))
        .map(|fault| Interval::new(fault.start_us, fault.heal_us.unwrap_or(end_us)));
        let all_time = Interval::new(self.room.lifetime.start_us, end_us);
        // The packet that ends a silence separates it from the next, even if no other packet follows.
        let silences = client.silences.iter().map(|silence| Interval::new(silence.start_us + 1, silence.end_us));
        let reachable_times = all_time.subtract(silences.chain(downlink_outages).chain(blocked_times));
        let outages_us = all_time.subtract(reachable_times).into_iter().map(Interval::get_duration_us);
        outages_us.chain(self.iter_joined_silences_us(client)).max().unwrap_or(0)
    }

    /// Sums the silences between which no packet may have been through. The record does not name a packet's server, so
    /// that is a brief return which got no answer, in a room that outlived a server's stop or isolation.
    fn iter_joined_silences_us(&self, client: &ClientSummary) -> impl Iterator<Item = u64> {
        let mut total_us = 0;
        client.silences.windows(2).enumerate().map(move |(index, pair)| {
            let time = Interval::new(self.room.lifetime.start_us, pair[1].end_us);
            let mut isolations = (self.timeline.servers.iter().flat_map(|server| &server.isolations))
                .filter(|(start_us, _)| *start_us > 0)
                .map(|&(start_us, end_us)| Interval::new(start_us, end_us));
            let return_time = Interval::new(pair[0].end_us, pair[1].start_us);
            let reachable_times = return_time.subtract(isolations.clone());
            let is_lost = client.unanswered_return_indices.contains(&index)
                && reachable_times.into_iter().map(Interval::get_duration_us).sum::<u64>() < MAX_LOST_RETURN_US
                && isolations.any(|isolation| isolation.overlaps(time));
            total_us = if is_lost { total_us + pair[0].get_duration_us() } else { 0 };
            total_us + pair[1].get_duration_us()
        })
    }

    /// P20: a repeated creation request makes one room, under any fault. A server that cannot tell must refuse.
    fn check_idempotency(&mut self) {
        let Some((reply_us, room_id)) = self.room.second_creation else { return };
        let (label, time) = (self.room.get_label(None), Seconds(reply_us));
        let message =
            format_args!("{label}: a repeated creation request made a second room, {room_id:016x}, at {time}");
        self.violations.add(UnansweredJoins, message);
    }

    /// P20: every join is answered.
    fn check_join(&mut self, client: &ClientSummary) {
        let is_answered =
            client.joined_us.is_some() || matches!(client.outcome, Some((_, Outcome::Refused(_) | Outcome::Completed)));
        let wait = Interval::new(client.first_attempt_us, self.get_end_us(client));
        let pauses = self.windows.select_fault_windows(|fault| fault.lasts_until_resumption());
        let wait_us: u64 = wait
            .subtract(pauses.chain(client.silences.iter().copied()).chain(self.iter_absences(client)))
            .into_iter()
            .map(Interval::get_duration_us)
            .sum();
        if !is_answered && wait_us >= ANSWER_TIMEOUT_US && !self.is_abort_allowed(client) {
            let detail = format_args!("the join at {} got no answer in {}", Seconds(wait.start_us), Seconds(wait_us));
            self.report(UnansweredJoins, client, detail);
        }
    }

    /// P5, P19: a client with a valid token is refused only after the reconnect window, or for a newer session.
    fn check_refusal(&mut self, client: &ClientSummary) {
        let Some((refused_us, Outcome::Refused(reason))) = client.outcome else { return };
        let outage_us = self.get_longest_outage_us(client);
        let is_superseded =
            |rival: &ClientSummary| matches!(rival.outcome, Some((_, Outcome::Refused(RefusalReason::Superseded))));
        let has_winning_rival = self.iter_rival_sessions(client).any(|rival| !is_superseded(rival));
        // An app restart makes a third session, which can supersede the rival and then be superseded by nobody.
        let has_restarted_rival = self.iter_rival_sessions(client).any(|rival| !rival.absences.is_empty());
        // A room can end before a join that the client's own link or a pause has held up.
        let wait = Interval::new(client.first_attempt_us, refused_us);
        // Every client is silent before its first attempt, which delays nothing.
        let is_delay = |silence: &Interval| silence.intersect(wait).get_duration_us() >= MIN_SILENCE_US;
        let is_join_delayed =
            !client.absences.is_empty() || client.silences.iter().any(is_delay) || self.windows.overlaps_pause(wait);
        let mut input_times = self.room.clients.iter().filter_map(|other| other.confirmed_input_times);
        let has_continued = input_times.any(|times| times.end_us > refused_us);
        let has_ended = reason == RefusalReason::Other
            && client.joined_us.is_none()
            && !has_continued
            && (self.room.is_end_requested || is_join_delayed || self.has_match_preceded_tokens());
        if outage_us <= MUST_ACCEPT_US
            && !has_winning_rival
            && !has_restarted_rival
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
        let Some(play_time) = self.room.play_time.filter(|_| self.iter_rival_sessions(client).next().is_none()) else {
            return;
        };
        let unreachable_times: Vec<_> = (self.windows.faults.iter())
            .map(|fault| match fault.record.expect {
                Expectation::Failover => {
                    Interval::new(fault.window.start_us, fault.window.start_us + FAILOVER_ALLOWANCE_US)
                }
                _ => fault.window,
            })
            .chain(self.room.stalls.iter().copied())
            .collect();
        for silence in &client.silences {
            let counted_times = silence.intersect(play_time).subtract(unreachable_times.iter().copied());
            let silence_us: u64 = counted_times.into_iter().map(Interval::get_duration_us).sum();
            if silence_us < MUST_REFUSE_US {
                continue;
            }
            let (returned_us, silence) = (silence.end_us, Seconds(silence_us));
            let is_seated = client.confirmed_input_times.is_some_and(|times| times.end_us >= returned_us);
            let present_times =
                Interval::new(returned_us, self.get_end_us(client)).subtract(self.iter_absences(client));
            let is_ignored = matches!(client.outcome, None | Some((_, Outcome::Aborted)))
                && present_times.into_iter().map(Interval::get_duration_us).sum::<u64>() >= ANSWER_TIMEOUT_US
                && returned_us + ANSWER_TIMEOUT_US < play_time.end_us + ENDED_ROOM_RETENTION_US
                && !self.is_abort_allowed(client);
            if is_seated || is_ignored {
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
        let play_us = self.room.play_time.map_or(0, |play_time| play_time.end_us.saturating_sub(restored_us));
        let is_overdue = play_us.min(u64::from(frame_count) * self.room.get_period_us()) >= ANSWER_TIMEOUT_US;
        if input_times.end_us < restored_us
            && is_overdue
            && matches!(client.outcome, None | Some((_, Outcome::Completed)))
            && self.iter_rival_sessions(client).next().is_none()
            && self.get_longest_outage_us(client) <= MUST_ACCEPT_US
        {
            let time = Seconds(restored_us);
            let detail = format_args!("returned at {time}, but none of the next {frame_count} frames holds its input");
            self.report(SeatViolations, client, detail);
        }
    }

    /// P15, P21: every player who stayed reaches the last frame, or is told of an end that a fault explains.
    fn check_completion(&mut self) -> MatchOutcome {
        let room = self.room;
        let is_cut_short =
            room.final_frame_count.is_some_and(|count| count < room.info.frame_limit) && !room.is_end_requested;
        let mut match_outcome = MatchOutcome::Abandoned;
        let mut is_reported = false;
        for client in &room.clients {
            let is_player = client.info.role.get_seat().is_some();
            let end_us = self.get_end_us(client);
            let is_returning = client.absences.last().is_some_and(|absence| {
                client.outcome.is_none()
                    && absence.restored_us.is_none_or(|time_us| time_us + ANSWER_TIMEOUT_US > end_us)
            });
            // A client beyond the reconnect window is owed a refusal, which `check_late_return` verifies.
            let is_excused =
                is_returning || client.info.is_faulty || self.get_longest_outage_us(client) > MUST_ACCEPT_US;
            let problem = match client.outcome.map(|(_, outcome)| outcome) {
                Some(Outcome::Completed) if !is_cut_short => {
                    if is_player {
                        match_outcome = MatchOutcome::Completed;
                    }
                    continue;
                }
                _ if is_excused || client.joined_us.is_none() => continue,
                Some(Outcome::Quit | Outcome::Refused(_)) => continue,
                Some(Outcome::Completed) if !is_player => continue,
                Some(Outcome::Aborted) if self.get_final_downlink_outage_us(client) > MUST_ACCEPT_US => continue,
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
