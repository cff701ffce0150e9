use framelog_scenario::{FaultKind, FaultTarget, Scenario};

const EXAMPLE: &str = include_str!("../../../scenarios/example.toml");

fn get_error(old_text: &str, new_text: &str) -> String {
    assert!(EXAMPLE.contains(old_text), "the example lacks {old_text}");
    Scenario::parse(&EXAMPLE.replacen(old_text, new_text, 1)).unwrap_err().to_string()
}

#[test]
fn example_survives_a_round_trip() {
    let scenario = Scenario::parse(EXAMPLE).unwrap();
    assert!(matches!(scenario.faults[0].kind, FaultKind::PowerLoss { .. }));
    assert_eq!(scenario.faults[1].target, FaultTarget::Successor);
    assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
}

#[test]
fn bom_and_crlf_read_like_a_clean_file() {
    let text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&text).unwrap(), Scenario::parse(EXAMPLE).unwrap());
}

#[test]
fn unknown_field_in_any_table_is_named() {
    let lines: Vec<_> = EXAMPLE.lines().collect();
    for index in (0..lines.len()).filter(|index| *index == 0 || lines[*index].starts_with('[')) {
        let text = [&lines[..=index], &["misspelled = 0"], &lines[index + 1..]].concat().join("\n");
        let error = Scenario::parse(&text).unwrap_err().to_string();
        assert!(error.contains("misspelled"), "after {}: {error}", lines[index]);
    }
}

#[test]
fn invalid_value_is_named() {
    for (old_text, new_text, expected) in [
        ("schema_version = 1", "schema_version = 2", "`schema_version` must be 1"),
        ("fraction = 0.25", "fraction = 25", "`client_events[0].fraction` must be between 0 and 1, but is 25"),
        ("min = 15, max = 40", "min = 41, max = 40", "`room_classes[0].match_length_s` needs"),
        ("mean = 40", "mean = 40, median = 3", "unknown field `median`"),
        ("cellular = 0.3", "satellite = 0.3", "`profiles.satellite`"),
        ("cellular = 0.3", "cellular = 0.5", "`network_mix` must sum to 1"),
        ("\"busiest\"", "\"zone:3\"", "`faults[0].target` names zone 3"),
        ("\"busiest\"", "\"leader\"", "invalid target `leader`"),
        ("\"empty\"", "\"snapshot\"", "`faults[0].snapshot_age_s`"),
        ("kind = \"pause\"", "kind = \"pause\"\ndisk = \"empty\"", "unknown field `disk`"),
        ("at_s = 23", "at_s = 31", "`faults[1].at_s`"),
        ("warmup_s = 5", "warmup_s = nan", "`warmup_s`"),
    ] {
        let error = get_error(old_text, new_text);
        assert!(error.contains(expected), "{new_text}: {error}");
    }
}
