//! Values that a server must not start with, and the keys that it derives from its secrets.

mod common;

use common::{CLUSTER_SECRET, Player, build_options, play_frames, start_cluster, wait_until};
use framelog_protocol::{KeyRing, Token};
use framelog_server::ServeOptions;
use serde_json::Value;

fn resolve_options(edit_options: impl FnOnce(&mut ServeOptions)) -> Result<framelog_server::ServerConfig, String> {
    let mut options = build_options(1, "unused".as_ref()).remove(0);
    edit_options(&mut options);
    options.resolve().map_err(|error| format!("{error:#}"))
}

#[test]
fn a_zone_is_trimmed_and_one_with_the_syntax_of_an_environment_file_is_refused() {
    let resolve_zone = |zone: &str| resolve_options(|options| options.zone = Some(zone.into()));
    for zone in ["us-east-1a", "eastus/1", "rack 7", "fra1.hall_2:b", "東京"] {
        assert_eq!(resolve_zone(&format!(" {zone}\r")).unwrap().zone.as_str(), zone);
    }
    for zone in ["\r", "\"a\"", "'a'", "a # first", "${ZONE}", "$ZONE", "{{ zone }}", "%ZONE%", "a\u{200b}", "a\nb"] {
        assert!(resolve_zone(zone).unwrap_err().contains("--zone"), "{zone:?}");
    }
}

#[test]
fn a_new_data_directory_with_unexpanded_shell_syntax_is_refused() {
    for path in ["\"/var/lib/framelog\"", "~/framelog", "${STATE_DIRECTORY}/framelog", "/data/{{ id }}"] {
        let error = resolve_options(|options| options.data_directory = Some(path.into())).unwrap_err();
        assert!(error.contains("--data-directory"), "{error}");
    }
}

#[test]
fn a_device_without_an_end_is_no_configuration_or_secret_file() {
    assert!(resolve_options(|options| options.config = Some("/dev/zero".into())).unwrap_err().contains("bytes"));
}

#[test]
fn a_passphrase_is_stretched_and_tokens_of_earlier_releases_still_open_their_seats() {
    let directory = tempfile::tempdir().unwrap();
    let servers = start_cluster(&build_options(3, directory.path()));
    let mut room = Value::Null;
    wait_until("a room is created", || {
        room = servers[0].call("POST", "/v1/rooms", r#"{"seat_count": 2, "tick_hz": 120, "input_bytes": 4}"#).json;
        room["error"].is_null()
    });
    let token: Token = room["tokens"][0].as_str().unwrap().parse().unwrap();
    let unstretched = KeyRing::new([CLUSTER_SECRET]).unwrap();
    let old_token = unstretched.issue_token(token.room_id, token.grant, token.settings, token.addresses.to_vec());
    assert!(token.key_id != old_token.key_id && token.client_key != old_token.client_key);
    play_frames(&mut [Player::join(&old_token.to_string().into()), Player::join(&room["tokens"][1])], 10);
}

#[test]
fn the_reverse_proxy_of_the_manual_publishes_the_api_and_no_metrics() {
    let manual = std::fs::read_to_string("../../docs/operate/access.md").unwrap();
    let example = manual.split("```nginx").nth(1).unwrap().split("```").next().unwrap();
    let proxied_lines = example.lines().filter(|line| line.contains("proxy_pass"));
    let prefixes =
        Vec::from_iter(proxied_lines.map(|line| line.split(' ').find(|word| word.starts_with('/')).unwrap()));
    let is_published = |path: &str| prefixes.iter().any(|prefix| path.starts_with(prefix));
    assert!(is_published("/v1/rooms") && is_published("/readyz") && !is_published("/metrics"), "{prefixes:?}");
}
