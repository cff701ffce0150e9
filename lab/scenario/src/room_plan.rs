//! Everything that is scripted for one room, as a pure function of the scenario and the room's arrival.

use framelog_protocol::{Feature, MAX_JOIN_TIMEOUT_MS, MAX_MATCH_DURATION_S, MAX_WAIT_MS, RoomSettings};

use crate::actions::{draw_actions, find_spectator_join_us};
use crate::{Action, InputModel, PROBE_PROFILE, RandomStream, RoomArrival, Scenario};

/// How long after its last scripted join a room starts without the players who are missing.
pub const JOIN_TIMEOUT_MARGIN_US: u64 = 5_000_000;
/// Matches are shortened so that they end this long after the measured time.
const END_MARGIN_US: u64 = 1_000_000;
/// A kick comes at most this long after the start, so that it meets the faults of a short run.
const MAX_KICK_DELAY_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientRole {
    Player { seat: usize },
    Spectator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quit {
    pub time_us: u64,
    /// The client sends no goodbye.
    pub is_silent: bool,
}

/// The backend kicks the player of `seat`, and gives the seat to a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kick {
    pub time_us: u64,
    pub seat: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ClientPlan {
    pub role: ClientRole,
    /// See `Scenario::get_profile`.
    pub profile_index: usize,
    /// The time from the room's creation to the first join attempt, or `None` for a no-show.
    pub join_delay_us: Option<u64>,
    pub quit: Option<Quit>,
    pub input_changes_per_s: f64,
    pub input_model: InputModel,
    pub clock_drift_ppm: f64,
    /// Clients with equal values are behind the same public IP address.
    pub public_ip_key: u64,
    /// Sorted by start.
    pub actions: Vec<Action>,
    /// The stream of the client's own draws, such as its inputs.
    pub stream: RandomStream,
    /// The stream of the link's trace, which roommates on a shared link have in common.
    pub link_stream: RandomStream,
    /// When the link's trace begins.
    pub link_start_us: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RoomPlan {
    pub arrival: RoomArrival,
    /// Not validated: a scenario may ask for a room that the service must refuse.
    pub settings: RoomSettings,
    /// The creation request is sent twice.
    pub is_creation_repeated: bool,
    /// The players in seat order, then the spectators.
    pub clients: Vec<ClientPlan>,
    pub commands_per_s: f64,
    pub kick: Option<Kick>,
}

impl RoomPlan {
    pub fn new(scenario: &Scenario, arrival: RoomArrival) -> Self {
        let class = &scenario.room_classes[arrival.class_index];
        let mut stream = scenario.derive_stream("room", arrival.room_index);
        let seat_count = class.players.sample_count(&mut stream) as usize;
        let tick_hz = class.tick_hz.sample_count(&mut stream);
        let input_bytes = class.input_bytes.sample_count(&mut stream) as usize;
        let mut clients: Vec<_> = (0..seat_count + arrival.spectator_count)
            .map(|client_index| plan_client(scenario, &arrival, client_index, seat_count))
            .collect();

        let join_delays = clients[..seat_count].iter().map(|player| player.join_delay_us);
        let last_join_us = join_delays.clone().flatten().max().unwrap_or(0);
        let join_timeout_us = (last_join_us + JOIN_TIMEOUT_MARGIN_US).min(u64::from(MAX_JOIN_TIMEOUT_MS) * 1000);
        let has_no_show = join_delays.clone().any(|delay| delay.is_none());
        let start_us = arrival.time_us + if has_no_show { join_timeout_us } else { last_join_us };
        let remaining_us = scenario.get_measurement_end_us().saturating_sub(start_us) + END_MARGIN_US;
        let length_us = arrival.match_length_us.min(remaining_us);

        for (client_index, client) in clients.iter_mut().enumerate() {
            let mut quit_stream = client.stream.derive("quit", 0);
            if client_index < seat_count && quit_stream.draw_bool(scenario.rooms.quit_probability) {
                let time_us = start_us + quit_stream.draw_below(arrival.match_length_us);
                client.quit =
                    Some(Quit { time_us, is_silent: quit_stream.draw_bool(scenario.rooms.silent_quit_fraction) });
            }
            client.actions = draw_actions(scenario, &arrival, client_index, client, start_us..start_us + length_us);
        }
        let frame_limit =
            (length_us * u64::from(tick_hz) / 1_000_000).clamp(1, u64::from(MAX_MATCH_DURATION_S * tick_hz));
        let (mut kick_stream, commands_per_s) =
            (scenario.derive_stream("kick", arrival.room_index), scenario.rooms.commands_per_s);
        let kick = kick_stream.draw_bool(scenario.rooms.kick_probability).then(|| Kick {
            time_us: arrival.time_us
                + kick_stream.draw_below(start_us - arrival.time_us + length_us.clamp(1, MAX_KICK_DELAY_US)),
            seat: kick_stream.draw_below(seat_count as u64) as usize,
        });
        let command_features = [Feature::Commands, Feature::ReadySignal, Feature::SeatStats, Feature::Outcomes]
            .into_iter()
            .filter(|_| commands_per_s > 0.0);
        let other_features =
            [kick.map(|_| Feature::Backfill), scenario.rooms.snapshot_bytes.map(|_| Feature::Snapshots)];
        let settings = RoomSettings::new(seat_count, tick_hz, input_bytes)
            .with_features(command_features.chain(other_features.into_iter().flatten()).into())
            .with_join_timeout_ms((join_timeout_us / 1000) as u32)
            .with_frame_limit(frame_limit as u32)
            .with_frames_per_datagram(class.frames_per_datagram.unwrap_or(1))
            .with_max_wait_ms(class.max_wait_ms.unwrap_or(MAX_WAIT_MS));
        Self {
            arrival,
            settings,
            is_creation_repeated: stream.draw_bool(scenario.rooms.create_retry_probability),
            clients,
            commands_per_s,
            kick,
        }
    }
}

fn plan_client(scenario: &Scenario, arrival: &RoomArrival, client_index: usize, seat_count: usize) -> ClientPlan {
    let class = &scenario.room_classes[arrival.class_index];
    let room_stream = scenario.derive_stream("room", arrival.room_index);
    let is_player = client_index < seat_count;
    let link_index = if class.shared_link && is_player { 0 } else { client_index };
    let link_stream = room_stream.derive("link", link_index as u64);
    let profile_index = draw_profile_index(scenario, arrival, link_stream.derive("profile", 0));
    let (_, profile) = scenario.get_profile(profile_index);

    // A group of consecutive rooms shares an address, sized so that it holds the stated number of this profile's
    // clients on average.
    let public_ip_key = match profile.clients_per_public_ip.filter(|count| *count > 1) {
        None => link_stream.derive("address", 0).draw_u64(),
        Some(client_count) => {
            let client_ordinal = arrival.room_index as f64 * seat_count as f64 + link_index as f64;
            let group_size = f64::from(client_count) / get_profile_share(scenario, arrival, profile_index);
            let group_index = (client_ordinal / group_size) as u64;
            scenario.derive_stream("address", profile_index as u64).derive_index(group_index).draw_u64()
        }
    };

    let stream = room_stream.derive("client", client_index as u64);
    let mut draws = stream.derive("plan", 0);
    let mut plan = ClientPlan {
        role: if is_player { ClientRole::Player { seat: client_index } } else { ClientRole::Spectator },
        profile_index,
        join_delay_us: Some(scenario.rooms.join_spread_s.sample_s_as_us(&mut draws)),
        quit: None,
        input_changes_per_s: class.input_changes_per_s.sample(&mut draws),
        input_model: class.input_model,
        clock_drift_ppm: profile.clock_drift_ppm.sample(&mut draws),
        public_ip_key,
        actions: Vec::new(),
        stream,
        link_stream,
        link_start_us: arrival.time_us,
    };
    if is_player && draws.draw_bool(scenario.rooms.no_show_probability) {
        plan.join_delay_us = None;
    } else if client_index >= seat_count + arrival.spectator_count.div_ceil(2) {
        let join_us = find_spectator_join_us(scenario, arrival, client_index, &plan);
        plan.join_delay_us = join_us.map(|join_us| join_us - arrival.time_us);
    }
    plan
}

fn get_fixed_profile_name<'a>(scenario: &'a Scenario, arrival: &RoomArrival) -> Option<&'a str> {
    if arrival.is_probe { Some(PROBE_PROFILE) } else { scenario.room_classes[arrival.class_index].profile.as_deref() }
}

fn draw_profile_index(scenario: &Scenario, arrival: &RoomArrival, mut stream: RandomStream) -> usize {
    let draw_name = || {
        let mix_index = stream.draw_weighted_index(scenario.network_mix.values().copied());
        scenario.network_mix.keys().nth(mix_index).map(String::as_str)
    };
    let name = get_fixed_profile_name(scenario, arrival).or_else(draw_name);
    name.and_then(|name| scenario.find_profile_index(name)).expect("validation guarantees that the profile exists")
}

fn get_profile_share(scenario: &Scenario, arrival: &RoomArrival, profile_index: usize) -> f64 {
    match get_fixed_profile_name(scenario, arrival) {
        Some(_) => 1.0,
        None => scenario.network_mix[scenario.get_profile(profile_index).0],
    }
}
