//! How long a due frame waits for late inputs. See `journal/netcode/longer-waits.md`.
//!
//! Waiting saves one player's input and deepens every roommate's rollback. A wait counts from the frame's due time, and
//! ends at the first of three limits: the room's `max_wait_ms`, the roommates' slack, and the late player's budgets.
//! Only a player whose link has shown occasional spikes gets a long wait; see `journal/netcode/earned-waits.md`.
//! A player who disconnects together with many others of the node is not waited for.

use framelog_protocol::{History, RoomSettings, SeatSet};

use super::inputs::Inputs;
use super::wait_meter::WaitMeter;
use crate::Host;

/// The longest gap between two frames from a tick, a wait and a failover. Loss and queues get the rest of 300 ms.
const MAX_GAP_US: u64 = 270_000;
/// Below 60 Hz a lost datagram is repeated later, by a tick or by the client's next round. This is the most that it adds.
const MAX_ADDED_REPAIR_US: u64 = 33_000;
const FAST_TICK_US: u64 = 17_000;
/// Players who have not reached a new leader get its first frame from a follower, which takes this much longer.
const TAKEOVER_DELIVERY_US: u64 = 30_000;
/// The longest tick that counts toward the gap.
const MAX_COUNTED_TICK_US: u64 = 100_000;
/// How long after a takeover or a stall resends are awaited, whatever the budgets, unless that freezes a roommate.
const TAKEOVER_GRACE_US: u64 = 200_000;
const STALL_GRACE_US: u64 = 75_000;

/// A player's budget grows by this much with each frame, so it bounds the mean delay that one player can cause.
const MEAN_WAIT_US: u64 = 12_000;
/// The time in which an empty budget fills.
const BUDGET_REFILL_US: u64 = 12_000_000;

/// Neither the slack nor a slow failover limits the wait for a link with delay spikes to less. Otherwise one roommate on
/// a slow link would turn everyone's jitter into missed inputs.
const MIN_WAIT_US: u64 = 45_000;

/// The longest gap between two frames from a group and its wait: the largest group and `MIN_WAIT_US`. The overloaded
/// node's queues and pauses get the rest of 300 ms. See `journal/netcode/bounded-group-waits.md`.
const MAX_GROUP_GAP_US: u64 = 135_000 + MIN_WAIT_US;

/// The wait for a player who has earned no longer one. It covers three lost datagrams, or a route that grows by 120 ms of
/// round trip, and a roommate's stall stays under 100 ms.
const SHORT_WAIT_US: u64 = 60_000;
/// A player may be later than `SHORT_WAIT_US` for one part in this many of the time.
const LONG_WAIT_SHARE_DIVISOR: u64 = 50;
/// The time in which a player saves up for long waits: enough for four of 200 ms.
const LONG_WAIT_REFILL_US: u64 = 28_000_000;
/// The part of the roommates' slack that a wait leaves for a slow commit or their own jitter. It also leaves a failover.
const SLACK_RESERVE_US: u64 = 25_000;
/// A successor has the players' inputs this long after it has taken over.
const RESEND_DELAY_US: u64 = 15_000;

/// The frame after `tail`, which is due.
#[derive(Clone, Copy)]
pub(super) struct OpenFrame<'a> {
    pub now_us: u64,
    pub due_us: u64,
    pub tail: &'a History,
    /// Those of `tail`, with the frames that the players now send in one datagram.
    pub settings: &'a RoomSettings,
}

impl OpenFrame<'_> {
    fn is_grouped(&self) -> bool {
        self.settings.frames_per_datagram > self.tail.get_settings().frames_per_datagram
    }

    /// Returns whether some player has already sent its next datagram.
    fn is_delaying_other_player(&self, inputs: &Inputs) -> bool {
        !inputs.get_arrivals(self.tail.get_frame_count() + self.settings.frames_per_datagram).received.is_empty()
    }
}

/// How long a player has been awaited without a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Silence {
    #[default]
    None,
    /// Up to one tick, which one lost datagram explains.
    Short { since_us: u64 },
    /// Longer, while a roommate was heard: a delay spike or a disconnect.
    Isolated,
    /// Longer, and no roommate was heard either, so closing the frame would help nobody.
    RoomWide,
}

/// The waits for the seats of one token.
#[derive(Clone, Copy, Debug, Default)]
struct PlayerWaits {
    seats: SeatSet,
    /// The value of [`get_accrued_budget_us`] at which the budget is full again.
    full_accrued_us: u64,
    silence: Silence,
    /// Whether the player has returned from an isolated silence. Until then, one is more likely a disconnect.
    has_spikes: bool,
    /// Since when the player has held up a roommate.
    late_since_us: Option<u64>,
    /// The same, within a grace period too.
    overtaken_us: Option<u64>,
    /// When the budget for long waits is full again.
    long_waits_full_us: u64,
}

impl PlayerWaits {
    /// Charges the lateness that has ended at `now_us`, whether or not it was waited for. So a lag switch stays in debt.
    fn end_lateness(&mut self, now_us: u64, settings: &RoomSettings) {
        self.overtaken_us = None;
        let Some(since_us) = self.late_since_us.take() else { return };
        let lateness_us = (now_us - since_us + settings.get_round_us()).min(u64::from(settings.max_wait_ms) * 1000);
        let cost_us = lateness_us.saturating_sub(SHORT_WAIT_US) * LONG_WAIT_SHARE_DIVISOR;
        self.long_waits_full_us = self.long_waits_full_us.clamp(now_us, now_us + LONG_WAIT_REFILL_US) + cost_us;
    }

    /// Returns whether the player's delay spikes are real and rare, so that waiting one out is worth a deep rollback.
    fn has_earned_long_wait(&self, now_us: u64) -> bool {
        self.has_spikes && self.long_waits_full_us < now_us + LONG_WAIT_REFILL_US
    }

    fn get_budget_us(&self, tail: &History) -> u64 {
        let capacity_us = u64::from(tail.get_settings().count_frames(BUDGET_REFILL_US)) * MEAN_WAIT_US;
        capacity_us.saturating_sub(self.full_accrued_us.saturating_sub(get_accrued_budget_us(tail)))
    }

    /// A wait also delays the frames that fall due during it, so its cost grows with its square.
    fn get_affordable_wait_us(&self, tail: &History) -> u64 {
        let budget_us = self.get_budget_us(tail);
        budget_us.min((2 * tail.get_settings().get_frame_time_us(1) * budget_us).isqrt())
    }

    /// Returns how long `frame` may wait for this player.
    fn get_wait_us(&self, frame: OpenFrame, inputs: &Inputs, host: &impl Host) -> u64 {
        let OpenFrame { now_us, tail, settings, .. } = frame;
        let slack_us = inputs.get_other_player_tolerance_us(now_us, self.seats).unwrap_or(u64::MAX);
        let min_wait_us = if self.has_spikes { MIN_WAIT_US } else { MIN_WAIT_US.min(settings.get_round_us()) };
        let is_short = self.late_since_us.is_some() && !self.has_earned_long_wait(now_us);
        get_max_wait_us(settings, host.estimate_failover_us() + estimate_commit_us(host))
            .min(slack_us.saturating_sub(SLACK_RESERVE_US + host.estimate_failover_us()).max(min_wait_us))
            .min(if is_short { SHORT_WAIT_US.max(settings.get_round_us() * 5 / 4) } else { u64::MAX })
            .min(self.get_affordable_wait_us(tail))
            // Under overload datagrams are lost through no fault of the player, and the next one repeats a whole group.
            .max(if frame.is_grouped() {
                (settings.get_round_us() * 5 / 4).min(u64::from(settings.max_wait_ms) * 1000)
            } else {
                0
            })
    }

    /// Returns how long after its due time a grace period may hold the frame after `tail` for this player: the slack of the
    /// roommates, but at least the time in which a successor gets the inputs. Inputs in the local socket are always read first.
    fn get_resend_wait_us(&self, now_us: u64, tail: &History, inputs: &Inputs, host: &impl Host) -> u64 {
        let has_other_input = !inputs.get_arrivals(tail.get_frame_count()).received.is_empty();
        let slack_us = inputs.get_other_player_tolerance_us(now_us, self.seats).filter(|_| has_other_input);
        slack_us.map_or(u64::MAX, |slack_us| {
            slack_us.saturating_sub(SLACK_RESERVE_US).max(host.estimate_failover_us() + RESEND_DELAY_US)
                + host.get_client_queue_delay_us()
        })
    }

    /// Classifies the silence of this awaited player once it has lasted a tick past `grace_end_us`. Until then it
    /// returns the time at which it will have.
    fn update_silence(
        &mut self,
        frame: OpenFrame,
        grace_end_us: u64,
        inputs: &Inputs,
        host: &mut impl Host,
    ) -> Option<u64> {
        let OpenFrame { now_us, settings, .. } = frame;
        if frame.is_delaying_other_player(inputs) {
            self.overtaken_us.get_or_insert(now_us);
            self.late_since_us = self.late_since_us.or((now_us >= grace_end_us).then_some(now_us));
        }
        let since_us = match self.silence {
            Silence::None => now_us,
            Silence::Short { since_us } => since_us,
            Silence::Isolated | Silence::RoomWide => return None,
        };
        let end_us = since_us.max(grace_end_us) + settings.get_round_us();
        self.silence = if now_us < end_us {
            Silence::Short { since_us }
        } else if !frame.is_delaying_other_player(inputs) {
            Silence::RoomWide
        } else {
            host.record_player_silence();
            Silence::Isolated
        };
        (now_us < end_us).then_some(end_us)
    }

    fn charge_wait(&mut self, wait_us: u64, tail: &History) {
        self.full_accrued_us =
            self.full_accrued_us.max(get_accrued_budget_us(tail)) + wait_us.min(self.get_budget_us(tail));
    }
}

/// Returns the budget that the frames of `tail` have given each player.
fn get_accrued_budget_us(tail: &History) -> u64 {
    u64::from(tail.get_frame_count()) * MEAN_WAIT_US
}

/// Returns how long after its due time a frame must close, a failover included.
fn get_max_delay_us(settings: &RoomSettings) -> u64 {
    let tick_us = settings.get_round_us();
    MAX_GAP_US - tick_us.min(MAX_COUNTED_TICK_US) - tick_us.saturating_sub(FAST_TICK_US).min(MAX_ADDED_REPAIR_US)
}

/// Returns a high estimate of a commit's time on the disks: the frame waits for a running sync, and its own may be slow.
fn estimate_commit_us(host: &impl Host) -> u64 {
    3 * host.get_sync_duration_us()
}

/// Leaves `failover_us` for a crash at the end of the wait, unless that leaves too little for ordinary jitter.
fn get_max_wait_us(settings: &RoomSettings, failover_us: u64) -> u64 {
    let limit_us = get_max_delay_us(settings).saturating_sub(failover_us).max(MIN_WAIT_US);
    limit_us.min(u64::from(settings.max_wait_ms) * 1000)
}

/// When the due group that ends before `end_frame` first had an input. The socket is read in order, so the other
/// players' inputs follow within their jitter, however long its queue is.
#[derive(Clone, Copy, Debug, Default)]
struct GroupInputRead {
    end_frame: u32,
    time_us: u64,
}

#[derive(Debug)]
pub(super) struct DeadlinePolicy {
    /// The ends of the grace periods for resends. Waits within them are not charged.
    takeover_grace_end_us: u64,
    stall_grace_end_us: u64,
    /// Every game is frozen after a pause, so this one ignores the slack.
    pause_grace_end_us: u64,
    /// The seats that were awaited last. They also pay for the frames that fell due during the wait.
    charged_seats: SeatSet,
    /// The seats that were awaited, and have not caught up since. Only their messages read `players`.
    late_seats: SeatSet,
    /// One for each seat group.
    players: Box<[PlayerWaits]>,
    group_input_read: GroupInputRead,
    pub wait_meter: Box<WaitMeter>,
}

impl DeadlinePolicy {
    /// Returns the policy of a leader that takes over `tail` at `now_us`. Its next frame is due by `latest_due_us`, even if a
    /// delayed report has made the inherited schedule later.
    pub fn new(now_us: u64, latest_due_us: u64, tail: &History) -> Self {
        let groups = tail.get_creation().seat_groups.iter();
        Self {
            takeover_grace_end_us: (now_us + TAKEOVER_GRACE_US)
                .min(latest_due_us + get_max_delay_us(tail.get_settings()) - TAKEOVER_DELIVERY_US),
            stall_grace_end_us: 0,
            pause_grace_end_us: 0,
            charged_seats: SeatSet::EMPTY,
            late_seats: SeatSet::EMPTY,
            players: groups.map(|&seats| PlayerWaits { seats, ..PlayerWaits::default() }).collect(),
            group_input_read: GroupInputRead::default(),
            wait_meter: Box::default(),
        }
    }

    /// Starts the grace period of a sequencer that resumes at `now_us`.
    pub fn resume(&mut self, now_us: u64) {
        (self.stall_grace_end_us, self.charged_seats) = (now_us + STALL_GRACE_US, SeatSet::EMPTY);
    }

    /// Gives the players the longest possible time from `end_us`, because they sample again only once they hear of it.
    pub fn handle_pause_end(&mut self, end_us: u64, settings: &RoomSettings) {
        (self.pause_grace_end_us, self.charged_seats) = (end_us + get_max_delay_us(settings), SeatSet::EMPTY);
    }

    /// Notes that the player of `seats` was heard, after `inputs` has taken in the message.
    #[inline]
    pub fn handle_message(&mut self, now_us: u64, seats: SeatSet, tail: &History, inputs: &Inputs) {
        if seats.is_subset(self.late_seats) {
            self.handle_late_message(now_us, seats, tail, inputs);
        }
    }

    #[inline(never)]
    fn handle_late_message(&mut self, now_us: u64, seats: SeatSet, tail: &History, inputs: &Inputs) {
        for player in self.players.iter_mut().filter(|player| player.seats == seats) {
            player.has_spikes |= std::mem::take(&mut player.silence) == Silence::Isolated;
            if seats.is_subset(inputs.get_arrivals(tail.get_frame_count()).received) {
                self.late_seats.0 &= !seats.0;
                player.end_lateness(now_us, tail.get_settings());
            }
        }
    }

    /// Returns the time at which the grouped `frame` closes, whoever is late. It limits only the first half of a group, so
    /// that the next datagram can still replace the other half of a lost one.
    fn update_group_limit_us(&mut self, frame: OpenFrame, inputs: &Inputs) -> u64 {
        let OpenFrame { now_us, due_us, tail, settings } = frame;
        let (index, group_size) = (tail.get_frame_count(), settings.frames_per_datagram);
        // Without any input, the players' datagrams may all be in the socket, and closing the frame would help nobody.
        if index % group_size >= group_size / 2 || inputs.get_arrivals(index).received.is_empty() {
            return u64::MAX;
        }
        if index >= self.group_input_read.end_frame {
            self.group_input_read = GroupInputRead { end_frame: (index | (group_size - 1)) + 1, time_us: now_us };
        }
        (due_us + MAX_GROUP_GAP_US.saturating_sub(settings.get_round_us()))
            .max(self.group_input_read.time_us + MIN_WAIT_US)
    }

    /// Returns the time until which `frame` waits for `awaited`, or `None` if it closes now. It charges
    /// the delay of a frame that closes.
    #[inline]
    pub fn update_deadline(
        &mut self,
        frame: OpenFrame,
        inputs: &mut Inputs,
        awaited: SeatSet,
        host: &mut impl Host,
    ) -> Option<u64> {
        if awaited.is_empty() && self.charged_seats.is_empty() {
            return None;
        }
        let OpenFrame { now_us, due_us, tail, settings } = frame;
        self.late_seats.0 |= awaited.0;
        let delivery_us = estimate_commit_us(host) + TAKEOVER_DELIVERY_US;
        let latest_us = due_us + get_max_delay_us(settings).saturating_sub(delivery_us);
        let takeover_end_us = self.takeover_grace_end_us.min(latest_us);
        let grace_end_us = takeover_end_us.max(self.stall_grace_end_us).max(self.pause_grace_end_us);
        let index = tail.get_frame_count();
        self.wait_meter.update((now_us, grace_end_us), index, inputs.get_arrivals(index).received, awaited);
        let (mut deadline_us, mut wake_us) = (0, u64::MAX);
        for player in self.players.iter_mut().filter(|player| player.seats.is_subset(awaited)) {
            wake_us =
                wake_us.min(player.update_silence(frame, grace_end_us.max(due_us), inputs, host).unwrap_or(u64::MAX));
            if player.silence == Silence::Isolated && host.has_player_outage() && !frame.is_grouped() {
                inputs.stop_awaiting(player.seats);
            } else {
                // A later frame follows a pause, in which inputs may have been lost.
                let resend_us =
                    if now_us < latest_us { player.get_resend_wait_us(now_us, tail, inputs, host) } else { u64::MAX };
                // A saturated node renews its grace in every turn. The socket is read in order, so a roommate's later
                // input shows that this player's is not waiting in it.
                let stall_end_us = player.overtaken_us.map_or(u64::MAX, |overtaken_us| overtaken_us + STALL_GRACE_US);
                let resend_end_us = takeover_end_us.max(self.stall_grace_end_us.min(stall_end_us));
                let limited_grace_end_us =
                    resend_end_us.min(due_us.saturating_add(resend_us)).max(self.pause_grace_end_us);
                deadline_us =
                    deadline_us.max(limited_grace_end_us).max(due_us + player.get_wait_us(frame, inputs, host));
            }
        }
        if frame.is_grouped() {
            deadline_us = deadline_us.min(self.update_group_limit_us(frame, inputs).max(self.pause_grace_end_us));
        }
        let deadline_us = (deadline_us > now_us).then_some(deadline_us.min(wake_us));

        if !awaited.is_empty() {
            self.charged_seats = awaited;
        }
        if deadline_us.is_none() {
            let delay_us = now_us.saturating_sub(due_us.max(grace_end_us));
            for player in self.players.iter_mut().filter(|player| player.seats.is_subset(self.charged_seats)) {
                player.charge_wait(delay_us, tail);
                // Such a silence is more likely a disconnect, and each further frame would be as late as this one.
                if player.silence == Silence::Isolated && !player.has_spikes && !frame.is_grouped() {
                    inputs.stop_awaiting(player.seats);
                }
            }
            if delay_us <= tail.get_settings().get_frame_time_us(1) {
                self.charged_seats = SeatSet::EMPTY;
            }
        }
        deadline_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_leaves_time_for_a_tick_and_a_failover() {
        for (tick_hz, max_wait_ms, failover_ms, expected_ms) in
            [(60, 200, 53, 200), (60, 20, 500, 20), (60, 200, 153, 100), (10, 200, 33, 104), (1, 200, 500, 45)]
        {
            let settings = RoomSettings::new(2, tick_hz, 1).with_max_wait_ms(max_wait_ms);
            assert_eq!(get_max_wait_us(&settings, failover_ms * 1000) / 1000, expected_ms);
        }
    }
}
