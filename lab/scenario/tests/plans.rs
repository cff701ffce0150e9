use std::collections::BTreeSet;

use framelog_scenario::{ActionKind, Arrivals, Direction, Link, RoomArrival, RoomPlan, Scenario};

const ROOM_COUNT: f64 = 2000.0;

fn create_plans(room_fields: &str, tables: &str) -> (Scenario, Vec<RoomPlan>) {
    let scenario = Scenario::parse(&format!(
        "schema_version = 1
        name = 'plans'
        warmup_s = 10
        duration_s = 120
        size.single_machine = {{ servers = 3, rooms = {ROOM_COUNT} }}
        rooms = {{ {room_fields} }}
        network_mix = {{ wifi = 0.75, carrier = 0.25 }}
        profiles = {{ probe = {{}}, wifi = {{}}, carrier = {{ clients_per_public_ip = 50 }} }}
        {tables}
        [[room_classes]]
        name = 'brawl'
        share = 1
        players = 4
        tick_hz = 60
        input_bytes = 8
        match_length_s = {{ dist = 'lognormal', median = 40, p99 = 200, max = 300 }}"
    ));
    let scenario = scenario.unwrap();
    let plans =
        Arrivals::new(&scenario, &scenario.size.single_machine).map(|arrival| RoomPlan::new(&scenario, arrival));
    let plans = plans.collect();
    (scenario, plans)
}

fn compute_load(scenario: &Scenario, plans: &[RoomPlan], at_s: f64) -> f64 {
    let is_live = |plan: &&RoomPlan| {
        (plan.arrival.time_us..plan.arrival.time_us + plan.arrival.match_length_us)
            .contains(&scenario.get_time_us(at_s))
    };
    plans.iter().filter(is_live).count() as f64 / ROOM_COUNT
}

/// Returns the (room index, seat) pairs that an event hits.
fn list_selected(plans: &[RoomPlan], event_index: usize) -> BTreeSet<(u64, usize)> {
    let clients = plans.iter().flat_map(|plan| plan.clients.iter().enumerate().map(move |client| (plan, client)));
    clients
        .filter(|(_, (_, client))| client.actions.iter().any(|action| action.event_index == Some(event_index)))
        .map(|(plan, (seat, _))| (plan.arrival.room_index, seat))
        .collect()
}

#[test]
fn load_is_steady_from_the_end_of_the_warm_up() {
    let (scenario, plans) = create_plans("probe_fraction = 0.2", "");
    for at_s in [0.0, 5.0, 20.0, 60.0, 119.0] {
        let load = compute_load(&scenario, &plans, at_s);
        assert!((load - 1.0).abs() < 0.06, "the load at {at_s} s is {load}");
    }
    assert_eq!(plans.iter().filter(|plan| plan.arrival.is_probe).count(), plans.len().div_ceil(5));
}

#[test]
fn every_shard_count_spreads_rooms_and_probes_evenly() {
    for probe_fraction in [0.0, 0.2, 0.5, 0.7] {
        let (scenario, plans) = create_plans(&format!("probe_fraction = {probe_fraction}"), "");
        for shard_count in [1, 2, 5, 7, 10, 25, 60] {
            let select_shard =
                |index| Arrivals::new(&scenario, &scenario.size.single_machine).select_shard(index, shard_count);
            let shards = Vec::from_iter((0..shard_count).map(select_shard));
            let get_spread = |is_counted: fn(&&RoomArrival) -> bool| {
                let counts = shards.iter().map(|shard| shard.iter().filter(is_counted).count());
                counts.clone().max().unwrap() - counts.min().unwrap()
            };
            let spreads = [
                get_spread(|_| true),
                get_spread(|arrival| arrival.room_index < 1234),
                get_spread(|arrival| arrival.is_probe),
            ];
            assert!(spreads.iter().all(|spread| *spread <= 1), "{shard_count} shards, {probe_fraction}: {spreads:?}");
            let mut arrivals = shards.concat();
            arrivals.sort_by_key(|arrival| arrival.room_index);
            assert!(arrivals.iter().eq(plans.iter().map(|plan| &plan.arrival)), "each room is in one shard");
        }
    }
}

#[test]
fn waves_and_the_load_curve_shape_arrivals() {
    let count_arrivals = |plans: &[RoomPlan], start_s: u64, end_s: u64| {
        plans.iter().filter(|plan| (start_s + 10..end_s + 10).contains(&(plan.arrival.time_us / 1_000_000))).count()
            as f64
    };
    let (_, plans) =
        create_plans("arrival_process = 'waves', wave_fraction = 0.5, wave_period_s = 50, wave_spread_s = 1", "");
    assert!((count_arrivals(&plans, 50, 51) / count_arrivals(&plans, 50, 100) - 0.51).abs() < 0.04);
    let (_, plans) = create_plans("load_curve = [[0, 0], [120, 2]]", "");
    assert!((count_arrivals(&plans, 60, 120) / count_arrivals(&plans, 0, 60) - 3.0).abs() < 0.3);
}

#[test]
fn carrier_clients_share_addresses() {
    let (scenario, plans) = create_plans("", "");
    let clients = plans.iter().flat_map(|plan| &plan.clients);
    let clients = clients.filter(|client| scenario.get_profile(client.profile_index).0 == "carrier");
    let keys: Vec<_> = clients.map(|client| client.public_ip_key).collect();
    assert!((keys.len() as f64 / keys.iter().collect::<BTreeSet<_>>().len() as f64 - 50.0).abs() < 2.0);
}

#[test]
fn selectors_link_events() {
    let events = "client_events = [
        { at_s = 1, kind = 'nat_rebind', fraction = 0.25 },
        { at_s = 2, kind = 'nat_rebind', select = 'previous' },
        { at_s = 0, kind = 'nat_rebind', select = 'seats:0', fraction = 0.5 },
        { at_s = 0, kind = 'nat_rebind', select = 'seats:2', fraction = 0.5 },
    ]";
    let (_, plans) = create_plans("", events);
    assert!((list_selected(&plans, 0).len() as f64 / (4.0 * ROOM_COUNT) - 0.25).abs() < 0.02);
    assert_eq!(list_selected(&plans, 1), list_selected(&plans, 0));
    assert!((list_selected(&plans, 2).len() as f64 / ROOM_COUNT - 0.5).abs() < 0.04);
    assert_eq!(list_selected(&plans, 3), list_selected(&plans, 2).iter().map(|selected| (selected.0, 2)).collect());
}

#[test]
fn link_follows_scripted_actions_and_probe_rooms_have_no_behaviors() {
    let tables = "behaviors = [{ kind = 'stuck_ack', fraction = 1 }]
        client_events = [
            { at_s = 0, kind = 'route_change', added_rtt_ms = 40, duration_s = 5 },
            { at_s = 1, kind = 'downlink_outage', absence_s = 2 },
        ]";
    let (scenario, plans) = create_plans("probe_fraction = 0.5", tables);
    for plan in &plans {
        assert_eq!(
            plan.clients[0].actions.iter().any(|action| action.kind == ActionKind::StuckAck),
            !plan.arrival.is_probe
        );
    }
    let mut link = Link::new(&scenario, &plans[0].clients[0]);
    let delays_us = [-1.0, 0.5, 2.0, 3.0, 5.0].map(|at_s| {
        let now_us = scenario.get_time_us(at_s);
        [Direction::Uplink, Direction::Downlink]
            .map(|direction| Some(link.transmit(direction, now_us, 1)?.arrival_us - now_us))
    });
    assert_eq!(delays_us, [[Some(0); 2], [Some(20_000); 2], [Some(20_000), None], [Some(20_000); 2], [Some(0); 2]]);
}

#[test]
fn light_fraction_selects_its_share_of_rooms_and_spares_probe_rooms_if_it_can() {
    for (probe_fraction, light_fraction) in [(0.0, 0.0), (0.0, 0.5), (1.0, 0.95), (1.0, 1.0), (0.04, 0.95)] {
        let options = format!("probe_fraction = {probe_fraction}, light_fraction = {light_fraction}");
        let (scenario, plans) = create_plans(&options, "");
        let light_plans = Vec::from_iter(plans.iter().filter(|plan| scenario.rooms.is_light(&plan.arrival)));
        let share = light_plans.len() as f64 / plans.len() as f64;
        let tolerance = if light_fraction % 1.0 == 0.0 { 0.0 } else { 0.06 };
        assert!((share - light_fraction).abs() <= tolerance, "{options}: the share is {share}");
        assert_eq!(light_plans.iter().any(|plan| plan.arrival.is_probe), probe_fraction == 1.0, "{options}");
    }
}
