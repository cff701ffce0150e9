//! Each client behavior and event has its effect, as seen in the saved record, and breaks no promise.

use framelog_record::SavedRecord;
use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

/// Runs two rooms for 8 s, and returns the record as JSON Lines.
fn simulate_script(room_fields: &str, tables: &str) -> String {
    let text = format!(
        "schema_version = 1
        name = 'client script'
        warmup_s = 1
        duration_s = 8
        size.single_machine = {{ servers = 3, rooms = 2, spectators_per_room = 2 }}
        rooms = {{ load_curve = [[0, 1], [0.001, 0]], {room_fields} }}
        network_mix.wifi = 1
        profiles = {{ wifi.base_rtt_ms = 20, cellular.base_rtt_ms = 80 }}
        {tables}
        [[room_classes]]
        name = 'brawl'
        share = 1
        players = 2
        tick_hz = 60
        input_bytes = 4
        input_changes_per_s = 10
        match_length_s = 9
        start_at_warmup = true
        spectators = true"
    );
    let directory = tempfile::tempdir().unwrap();
    let options = RunOptions { record_directory: Some(directory.path().into()), ..RunOptions::default() };
    let report = run_scenario(&Scenario::parse(&text).unwrap(), &options, |_, _| {}).unwrap().report;
    assert!(report.violation_count == 0, "{tables}: {report}");
    let mut lines = Vec::new();
    SavedRecord::open(directory.path()).unwrap().export_jsonl(&mut lines).unwrap();
    String::from_utf8(lines).unwrap()
}

#[test]
fn each_behavior_appears_in_the_record() {
    let baseline = simulate_script("", "");
    for (fields, marker) in [
        ("kind = 'disconnect', absence_s = 1, new_address_probability = 1", "link_down"),
        ("kind = 'one_way_outage', absence_s = 1, direction = 'uplink'", "uplink_down"),
        ("kind = 'suspend', absence_s = 1", "suspend"),
        ("kind = 'app_restart', absence_s = 1, ack_rewind_frames = 30", "restarted"),
        ("kind = 'network_switch', to_profile = 'cellular', overlap_s = 1", "rebound"),
        ("kind = 'frame_hitch', hitch_ms = 200", "hitch"),
        ("kind = 'selective_lag', hitch_ms = 200", "hitch"),
        ("kind = 'duplicate_session', overlap_s = 1", "superseded"),
        ("kind = 'invalid_input', variants = ['changed_resend', 'far_future_frame']", "input_injected"),
        ("kind = 'invalid_input', variants = ['other_seat', 'token_of_ended_match']", "intruder"),
    ] {
        let record = simulate_script("", &format!("behaviors = [{{ fraction = 1, interval_s = 3, {fields} }}]"));
        assert!(record.contains(marker) && !baseline.contains(marker), "{fields} recorded no {marker}");
    }
}

#[test]
fn resend_storm_multiplies_packets() {
    let count_packets = |tables| simulate_script("", tables).matches("packet_sent").count();
    assert!(
        count_packets("behaviors = [{ fraction = 1, kind = 'resend_storm', rate_multiplier = 8 }]")
            > 4 * count_packets("")
    );
}

#[test]
fn late_spectators_and_quitting_players_change_who_finishes() {
    let count_finishers = |room_fields, tables| simulate_script(room_fields, tables).matches("match_ended").count();
    assert_eq!(count_finishers("create_retry_probability = 1", ""), 6);
    assert_eq!(count_finishers("", "client_events = [{ at_s = 3, kind = 'spectator_join' }]"), 8);
    assert_eq!(count_finishers("quit_probability = 1", ""), 2);
}
