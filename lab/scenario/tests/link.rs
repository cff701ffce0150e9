use framelog_scenario::{Direction, Link, Profile, RandomStream};

const UP: Direction = Direction::Uplink;

fn create_link(profile: &str) -> Link {
    Link::from_profile(&toml::from_str::<Profile>(profile).unwrap(), RandomStream::new(1), 0)
}

/// Sends 100 bytes every `period_us` for `duration_s`, and returns each send time with its arrival time.
fn send_packets(link: &mut Link, direction: Direction, period_us: usize, duration_s: u64) -> Vec<(u64, Option<u64>)> {
    let send_packet = |now_us| (now_us, link.transmit(direction, now_us, 100).map(|delivery| delivery.arrival_us));
    (0..duration_s * 1_000_000).step_by(period_us).map(send_packet).collect()
}

fn compute_share<T>(items: &[T], is_counted: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| is_counted(item)).count() as f64 / items.len() as f64
}

#[test]
fn base_delay_is_split_and_the_mtu_counts_headers() {
    let mut link = create_link("base_rtt_ms = 100\nuplink_delay_fraction = 0.8\nmtu_bytes = 1280");
    assert_eq!(link.transmit(UP, 5, 1252).unwrap().arrival_us, 80_005);
    assert_eq!(link.transmit(Direction::Downlink, 5, 1).unwrap().arrival_us, 20_005);
    assert_eq!(link.transmit(UP, 6, 1253), None);
}

#[test]
fn jitter_has_its_percentiles_and_keeps_order() {
    let profile = "jitter_ms = { dist = 'lognormal', median = 2, p99 = 30, max = 150 }";
    let packets = send_packets(&mut create_link(profile), UP, 200_000, 8000);
    let compute_share_above =
        |delay_us| compute_share(&packets, |(send_us, arrival)| arrival.unwrap() - send_us > delay_us);
    assert!((compute_share_above(2000) - 0.5).abs() < 0.01);
    assert!((compute_share_above(30_000) - 0.01).abs() < 0.002);
    assert_eq!(compute_share_above(150_000), 0.0);
    assert!(send_packets(&mut create_link(profile), UP, 1000, 20).is_sorted_by_key(|packet| packet.1));
}

#[test]
fn loss_and_spikes_depend_on_time_alone_and_hit_both_directions() {
    let profile = "gilbert_elliott = { mean_good_ms = 900, mean_bad_ms = 100, loss_bad = 1 }
        spikes = [{ interval_s = 2, duration_ms = 200, mode = 'hold' }]";
    let dense = send_packets(&mut create_link(profile), UP, 10_000, 2000);
    let sparse = send_packets(&mut create_link(profile), Direction::Downlink, 70_000, 2000);
    assert!(dense.iter().step_by(7).eq(&sparse));
    assert!((compute_share(&dense, |packet| packet.1.is_none()) - 0.1).abs() < 0.01);
    assert!((compute_share(&dense, |packet| packet.1 > Some(packet.0)) - 0.09).abs() < 0.01);
}

#[test]
fn rate_limit_queues_for_half_a_second_and_then_drops() {
    let packets = send_packets(&mut create_link("uplink_kbps = 102.4"), UP, 5000, 100);
    assert_eq!(packets[0].1, Some(10_000));
    assert!((compute_share(&packets, |packet| packet.1.is_none()) - 0.5).abs() < 0.01);
    assert_eq!(packets.iter().filter_map(|packet| Some(packet.1? - packet.0)).max(), Some(510_000));
}

#[test]
fn packets_of_one_burst_are_reordered_and_duplicated_independently() {
    let mut link = create_link("reorder_probability = 0.1\nreorder_delay_ms = 20\nduplicate_probability = 0.3");
    let deliveries: Vec<_> = (0..20_000).map(|_| link.transmit(UP, 0, 1).unwrap()).collect();
    assert!((compute_share(&deliveries, |delivery| delivery.arrival_us == 20_000) - 0.1).abs() < 0.01);
    assert!((compute_share(&deliveries, |delivery| delivery.is_duplicated) - 0.3).abs() < 0.01);
}
