//! Checks one room's events against the promises that need no fault timeline, and builds its summary.

mod backend;
mod invariants;
mod prefetch;

use std::fmt::Arguments;
use std::net::SocketAddr;

use super::commands::{CommandChecker, SessionCommands};
use super::history::History;
use super::player::PlayerTracker;
use super::sent_inputs::SentInputs;
use super::sources::SourceTracker;
use crate::ViolationKind::{self, *};
use crate::series::Interval;
use crate::summary::{Outcome, ProfileSamples, Receipt, RoomSummary, Seconds, StreamTotals};
use crate::{ClientEvent, ClientInfo, CreationReply, FrameInputs, RefusalReason, Role, RoomInfo};

/// A client has caught up when it has every frame that a roommate had this long ago.
const CATCH_UP_SLACK_US: u64 = 200_000;
/// Covers `CATCH_UP_SLACK_US` at any tick rate.
const RECENT_FRAME_COUNT: usize = 32;
/// Shorter stalls of a whole room are not kept, nor those under three ticks.
const MIN_STALL_US: u64 = 50_000;
/// A gap that exceeds a tick by this much violates P9 at 10 Hz or less, so it is a pause even if under three ticks.
const MIN_SLOW_TICK_PAUSE_US: u64 = 200_000;

/// What all rooms of a shard share.
pub(crate) struct StreamContext {
    pub measured_time: Interval,
    pub prediction_window_frames: u32,
    pub input_delay_frames: u32,
    pub totals: StreamTotals,
    pub profiles: Vec<(String, ProfileSamples)>,
}

struct Client {
    role: Role,
    profile_index: usize,
    sent_inputs: SentInputs,
    received_frame_count: u32,
    /// When an input of a session that took the seat from this one was first confirmed.
    displaced_us: Option<u64>,
    /// When the app last restarted. Inputs sent before then are those of an earlier session.
    restarted_us: u64,
    leader: Option<SocketAddr>,
    player: PlayerTracker,
    commands: SessionCommands,
}

pub(crate) struct RoomChecker {
    summary: RoomSummary,
    clients: Vec<Client>,
    /// The indices in `clients` of each seat's sessions.
    seat_sessions: Vec<Vec<usize>>,
    /// For each seat, the session whose input was confirmed last.
    seat_holders: Vec<Option<usize>>,
    history: History,
    sources: SourceTracker,
    /// The first receipts of the newest frames, indexed by frame modulo the length.
    recent_receipts: [Receipt; RECENT_FRAME_COUNT],
    /// For the same frames of a probe room, the seats whose input or marker differs from the previous frame's.
    recent_change_masks: [u16; RECENT_FRAME_COUNT],
    min_stall_us: u64,
    /// When the newest confirmed input was sent. A frame without inputs counts with the time of its receipt.
    newest_input_sent_us: u64,
    /// The start of the current wait for a new frame. `None` while no player is connected, and outside the match.
    waiting_since_us: Option<u64>,
    /// The time in which the match ran with no player connected, less the frames received since. The room may have
    /// confirmed this much more than any client has received.
    unobserved_us: u64,
    unobserved_since_us: Option<u64>,
    commands: CommandChecker,
    kicks: Vec<backend::Kick>,
}

impl RoomChecker {
    pub fn new(now_us: u64, info: RoomInfo, is_light: bool) -> Self {
        let summary = RoomSummary {
            info,
            lifetime: Interval::new(now_us, now_us),
            creation_reply: None,
            second_creation: None,
            end_requested_us: None,
            play_time: None,
            frame_count: 0,
            final_frame_count: None,
            source_runs: Vec::new(),
            leader_changes: Vec::new(),
            last_leader: None,
            stalls: Vec::new(),
            pauses: Vec::new(),
            clients: Vec::new(),
        };
        Self {
            clients: Vec::with_capacity(summary.info.seat_count),
            seat_sessions: vec![Vec::new(); summary.info.seat_count],
            seat_holders: vec![None; summary.info.seat_count],
            history: History::new(&summary.info, is_light),
            sources: SourceTracker::default(),
            recent_receipts: [Receipt { frame: u32::MAX, received_us: 0, sent_us: None }; RECENT_FRAME_COUNT],
            recent_change_masks: [0; RECENT_FRAME_COUNT],
            min_stall_us: MIN_STALL_US.max(3 * summary.get_period_us()),
            newest_input_sent_us: 0,
            waiting_since_us: None,
            unobserved_us: 0,
            unobserved_since_us: None,
            commands: CommandChecker::default(),
            kicks: Vec::new(),
            summary,
        }
    }

    pub fn get_client_count(&self) -> usize {
        self.clients.len()
    }

    pub fn get_seat_count(&self) -> usize {
        self.summary.info.seat_count
    }

    #[cold]
    fn report(&self, context: &mut StreamContext, now_us: u64, index: usize, kind: ViolationKind, detail: Arguments) {
        let label = self.summary.get_label(Some(self.clients[index].role));
        context.totals.violations.add(kind, format_args!("{label}, at {}: {detail}", Seconds(now_us)));
    }

    pub fn handle_creation_reply(&mut self, now_us: u64, reply: CreationReply) {
        match (self.summary.creation_reply, reply) {
            (Some((_, first @ CreationReply::Admitted { .. })), CreationReply::Admitted { room_id })
                if first != reply =>
            {
                self.summary.second_creation.get_or_insert((now_us, room_id));
            }
            (Some((_, CreationReply::Admitted { .. })), _) | (Some(_), CreationReply::Refused) => {}
            _ => self.summary.creation_reply = Some((now_us, reply)),
        }
    }

    pub fn handle_end_request(&mut self, now_us: u64) {
        let requested_us = *self.summary.end_requested_us.get_or_insert(now_us);
        self.clients.iter_mut().for_each(|client| client.player.handle_end_request(requested_us));
    }

    /// Returns the index of the new client.
    pub fn add_client(&mut self, context: &mut StreamContext, now_us: u64, info: ClientInfo) -> usize {
        let profiles = &mut context.profiles;
        let profile_index = profiles.iter().position(|(name, _)| *name == info.profile).unwrap_or_else(|| {
            profiles.push((info.profile.clone(), ProfileSamples::default()));
            profiles.len() - 1
        });
        let (role, room) = (info.role, &self.summary);
        if let Some(seat) = role.get_seat() {
            self.seat_sessions[seat].push(self.clients.len());
        }
        let mut player = PlayerTracker::new(now_us, info, &room.info, room.get_period_us(), room.lifetime.start_us);
        room.end_requested_us.inspect(|requested_us| player.handle_end_request(*requested_us));
        let sent_inputs = SentInputs::default();
        self.clients.push(Client {
            role,
            profile_index,
            sent_inputs,
            received_frame_count: 0,
            displaced_us: None,
            restarted_us: 0,
            leader: None,
            player,
            commands: SessionCommands::default(),
        });
        self.clients.len() - 1
    }

    /// Handles an event of the client at `index`.
    #[inline(always)] // See `Recorder::record`.
    pub fn handle_event(&mut self, context: &mut StreamContext, now_us: u64, index: usize, event: ClientEvent) {
        let client = &mut self.clients[index];
        let is_sampled = client.player.is_online() && context.measured_time.contains(now_us);
        let samples = &mut context.profiles[client.profile_index].1;
        match event {
            ClientEvent::InputSampled { frame, bytes } => {
                client.player.handle_input_sampled(frame);
                let is_changed = client.sent_inputs.add_sampled(now_us, frame, bytes);
                if is_sampled {
                    samples.changed_input_count += u64::from(is_changed);
                    client.sent_inputs.add_sample_time(frame, now_us);
                }
            }
            ClientEvent::InputInjected { frame, bytes } => client.sent_inputs.add_injected(now_us, frame, bytes),
            ClientEvent::FrameSimulated { frame, rollback_depth, confirmed_frame_count } => {
                let (window_frames, next_frame) = (context.prediction_window_frames, frame.saturating_add(1));
                let is_window_full = next_frame >= client.received_frame_count.saturating_add(window_frames);
                client.player.handle_frame_simulated(
                    now_us,
                    next_frame >= self.summary.info.frame_limit,
                    is_window_full,
                );
                if is_sampled && rollback_depth > 0 {
                    samples.rollback_depth.record(rollback_depth.into());
                    samples.resimulated_frame_count += u64::from(rollback_depth);
                }
                if let Some(sampled_us) = client.sent_inputs.take_sample_time(frame).filter(|_| is_sampled) {
                    let half_tick_count = u64::from(2 * context.input_delay_frames + 1);
                    let limit_us = half_tick_count * 500_000 / u64::from(self.summary.info.tick_hz);
                    samples.simulated_input_count += 1;
                    samples.delayed_input_count += u64::from(now_us > sampled_us + limit_us);
                    samples.input_delay_milliframes +=
                        now_us.saturating_sub(sampled_us).saturating_mul(self.summary.info.tick_hz.into()) / 1000;
                }
                if frame >= confirmed_frame_count.min(client.received_frame_count).saturating_add(window_frames) {
                    let received_count = client.received_frame_count;
                    let detail = format_args!(
                        "simulated frame {frame} with {received_count} frames confirmed and a window of {window_frames}"
                    );
                    self.report(context, now_us, index, PredictionWindowViolations, detail);
                }
            }
            ClientEvent::EntryReceived { index: entry_index, payload } => {
                client.player.handle_entry_received(now_us);
                self.check_entry(context, now_us, index, entry_index, payload)
            }
            ClientEvent::FrameReceived { frame, inputs, source } => {
                self.handle_frame_received(context, now_us, index, frame, &inputs, source);
            }
            ClientEvent::FrameDelivered { frame, inputs } => {
                self.check_commands(context, now_us, index, frame, &inputs);
                self.check_delivery(context, now_us, index, frame, &inputs)
            }
            ClientEvent::StateHashed { frame, hash } => {
                context.totals.checked_state_hash_count += 1;
                if !self.history.has_state(frame, hash) {
                    let detail = format_args!("the state after frame {frame} differs from the offline replay");
                    self.report(context, now_us, index, StateHashMismatches, detail);
                }
            }
            ClientEvent::PacketSent { wire_bytes, delay_us, .. }
            | ClientEvent::PacketSentV1 { wire_bytes, delay_us } => {
                samples.uplink_bytes += u64::from(wire_bytes) * u64::from(is_sampled);
                let destination =
                    if let ClientEvent::PacketSent { destination, .. } = event { Some(destination) } else { None };
                client.player.handle_packet_sent(now_us, delay_us, destination);
            }
            ClientEvent::PacketReceived { wire_bytes, .. } | ClientEvent::PacketReceivedV1 { wire_bytes } => {
                samples.downlink_bytes += u64::from(wire_bytes) * u64::from(is_sampled);
                let delay_us =
                    if let ClientEvent::PacketReceived { delay_us, .. } = event { Some(delay_us) } else { None };
                client.player.handle_packet_received(now_us, wire_bytes, delay_us);
            }
            ClientEvent::CommandSent { payload } => {
                self.commands.add_sent(client.role.get_seat().map(|seat| (seat, &mut client.commands)), payload)
            }
            ClientEvent::CommandDelivered { seat, payload } => client.commands.add_delivered(seat, payload),
            ClientEvent::DownlinkDropped => client.player.handle_downlink_drop(now_us),
            ClientEvent::DownlinkHeld { added_us } => client.player.handle_downlink_hold(now_us, added_us),
            ClientEvent::GapDetected { length } => {
                client.player.handle_gap(now_us, length);
            }
            _ => self.handle_session_event(context, now_us, index, event),
        }
    }

    /// Handles the events that are not sent for each frame or packet.
    fn handle_session_event(&mut self, context: &mut StreamContext, now_us: u64, index: usize, event: ClientEvent) {
        let client = &mut self.clients[index];
        let player = &mut client.player;
        match event {
            ClientEvent::Joined { seat } => {
                player.summary.joined_us.get_or_insert(now_us);
                let was_refused = matches!(player.summary.outcome, Some((_, Outcome::Refused(_))));
                if seat != client.role.get_seat() || client.role == Role::Intruder {
                    let detail = format_args!("was admitted with seat {seat:?}, which its token does not grant");
                    self.report(context, now_us, index, SeatViolations, detail);
                } else if was_refused {
                    self.report(context, now_us, index, SeatViolations, format_args!("was seated after a refusal"));
                }
            }
            ClientEvent::AbsenceStarted { kind } => player.handle_absence_started(now_us, kind),
            ClientEvent::AbsenceEnded => {
                let unobserved_us =
                    self.unobserved_us + self.unobserved_since_us.map_or(0, |since_us| now_us.saturating_sub(since_us));
                let unobserved_frame_count = (unobserved_us / self.summary.get_period_us()) as u32;
                player.handle_absence_ended(now_us, self.summary.frame_count + unobserved_frame_count);
            }
            ClientEvent::Restarted { next_frame } => {
                player.summary.delivered_frame_count = next_frame;
                player.summary.first_restart_us.get_or_insert(now_us);
                client.received_frame_count = next_frame;
                client.commands = SessionCommands::default();
                // A restarted app is a new session, which may take the seat from any other.
                (client.displaced_us, client.restarted_us) = (None, now_us);
                for holder in &mut self.seat_holders {
                    holder.take_if(|holder| *holder == index);
                }
            }
            ClientEvent::SnapshotRestored { next_frame } => self.check_snapshot(context, now_us, index, next_frame),
            ClientEvent::PacketDelayed { lateness_us } => player.handle_delayed_arrival(now_us, lateness_us),
            ClientEvent::LeaderChanged { address } => {
                // A client that missed a change reports it again later.
                let is_current = client.leader.replace(address) == self.summary.last_leader;
                if is_current
                    && let Some(former) = self.summary.last_leader.replace(address).filter(|&former| former != address)
                {
                    self.summary.leader_changes.push((former, now_us));
                }
            }
            ClientEvent::Rebound => player.handle_rebind(now_us),
            ClientEvent::Selected { event_index } => player.summary.selections.push((event_index, now_us)),
            ClientEvent::Refused { reason } => {
                player.finish(now_us, Some(Outcome::Refused(reason)));
                if reason == RefusalReason::Kicked {
                    self.check_kick_refusal(context, now_us, index);
                }
            }
            ClientEvent::Quit => player.finish(now_us, Some(Outcome::Quit)),
            ClientEvent::Aborted => player.finish(now_us, Some(Outcome::Aborted)),
            ClientEvent::MatchEnded { frame_count } => {
                player.finish(now_us, Some(Outcome::Completed));
                self.check_end(context, now_us, index, frame_count);
            }
            _ => unreachable!("handle_event handles {event:?}"),
        }
        self.update_waiting(now_us);
    }

    /// Starts or ends the wait for a new frame, according to whether any player can observe it.
    fn update_waiting(&mut self, now_us: u64) {
        let room = &self.summary;
        let is_playing = (1..room.info.frame_limit).contains(&room.frame_count) && room.final_frame_count.is_none();
        let mut sessions = self.seat_sessions.iter().flatten();
        let is_observed = sessions.any(|&index| self.clients[index].player.is_connected());
        let unobserved_since_us = (is_playing && !is_observed).then_some(now_us);
        if let Some(since_us) = std::mem::replace(&mut self.unobserved_since_us, unobserved_since_us) {
            self.unobserved_us += now_us.saturating_sub(since_us);
        }
        if is_playing && is_observed {
            self.waiting_since_us.get_or_insert(now_us);
        } else {
            self.end_waiting(now_us);
        }
    }

    fn end_waiting(&mut self, now_us: u64) {
        let wait = Interval::new(self.waiting_since_us.take().unwrap_or(now_us), now_us);
        if wait.get_duration_us() > self.min_stall_us {
            self.summary.stalls.push(wait);
        }
        self.record_pause(wait);
    }

    #[inline]
    fn record_pause(&mut self, wait: Interval) {
        if wait.get_duration_us() > self.min_stall_us.min(self.summary.get_period_us() + MIN_SLOW_TICK_PAUSE_US) {
            match self.summary.pauses.last_mut() {
                Some(pause) if self.newest_input_sent_us < pause.end_us => pause.end_us = wait.end_us,
                _ => self.summary.pauses.push(wait),
            }
        }
    }

    #[inline]
    fn handle_frame_received(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
        source: SocketAddr,
    ) {
        if !self.check_frame(context, now_us, index, frame, inputs) {
            return;
        }
        if self.sources.is_new(source, frame) {
            let first_receipt = self.recent_receipts[frame as usize % RECENT_FRAME_COUNT];
            let sent_us = first_receipt.sent_us.filter(|_| first_receipt.frame == frame);
            self.sources.record_receipt(source, Receipt { frame, received_us: now_us, sent_us }, self.min_stall_us);
        }
        // Unless a player is online, nobody knows which frames are recent, or whether the room is paused.
        let is_observed = self.seat_sessions.iter().flatten().any(|&index| self.clients[index].player.is_online());
        let client = &mut self.clients[index];
        if frame < client.received_frame_count {
            return;
        }
        client.received_frame_count = frame + 1;
        let is_recent = || {
            let next_receipt = self.recent_receipts[(frame as usize + 1) % RECENT_FRAME_COUNT];
            frame + 1 == self.summary.frame_count
                || (next_receipt.frame == frame + 1 && next_receipt.received_us + CATCH_UP_SLACK_US > now_us)
        };
        let is_spectator = client.role == Role::Spectator;
        let ends_catch_up = || (is_observed || is_spectator) && is_recent();
        client.player.time_new_frame(now_us, frame + 1 == self.summary.info.frame_limit, ends_catch_up);
        let Some(seat) = client.role.get_seat() else { return };
        // A frame that is too old to look up counts as changed.
        let has_other_player_change = self.summary.frame_count - frame > RECENT_FRAME_COUNT as u32
            || self.recent_change_masks[frame as usize % RECENT_FRAME_COUNT] & !(1 << seat) != 0;
        let (sent_input, is_missed) = (client.sent_inputs.remove_through(frame), inputs.get_missed_mask() >> seat & 1);
        let latency_us = client.player.handle_new_frame(
            now_us,
            frame,
            sent_input,
            is_missed == 1,
            has_other_player_change,
            is_recent,
        );
        if let Some(latency_us) = latency_us.filter(|_| context.measured_time.contains(now_us)) {
            context.profiles[client.profile_index].1.latency_us.record(latency_us);
        }
    }

    fn append_frame(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
    ) {
        let frame_count = self.summary.frame_count;
        if frame > frame_count {
            let detail = format_args!("received frame {frame} although no client has received frame {frame_count}");
            self.report(context, now_us, index, GapsOrReorders, detail);
        }
        let sent_us = self.check_inputs(context, now_us, index, frame, inputs);
        self.history.append_frame(frame, inputs);
        if self.summary.info.arrival.is_probe {
            self.recent_change_masks[frame as usize % RECENT_FRAME_COUNT] = self.history.update_newest_inputs(inputs);
        }
        self.recent_receipts[frame as usize % RECENT_FRAME_COUNT] = Receipt { frame, received_us: now_us, sent_us };
        self.summary.frame_count = frame + 1;
        self.summary.play_time.get_or_insert(Interval::new(now_us, now_us)).end_us = now_us;
        context.totals.confirmed_frame_count += u64::from(context.measured_time.contains(now_us));
        if let Some(sent_us) = sent_us.filter(|_| frame == 0) {
            self.record_pause(Interval::new(sent_us, now_us));
        }
        self.end_waiting(now_us);
        self.newest_input_sent_us = self.newest_input_sent_us.max(sent_us.unwrap_or(now_us));
        self.update_waiting(now_us);
        self.unobserved_us = self.unobserved_us.saturating_sub(self.summary.get_period_us());
    }

    pub fn finish(mut self, context: &mut StreamContext, now_us: u64) -> RoomSummary {
        self.end_waiting(now_us);
        context.totals.knockout_count += u64::from(self.history.count_knockouts());
        RoomSummary {
            lifetime: Interval::new(self.summary.lifetime.start_us, now_us),
            source_runs: self.sources.finish(),
            clients: self.clients.into_iter().map(|client| client.player.into_summary(now_us)).collect(),
            ..self.summary
        }
    }
}
