//! Which secrets `framelog serve` accepts, and that its errors print none.

use std::process::Command;

const KEY: &str = "7305918264471530982246";
/// The first error after the secrets were accepted. It keeps each test from starting a server.
const ZONE_ERROR: &str = "--zone must have";

/// Returns standard error of `framelog serve`, run in a directory where `file` has `file_text`.
fn get_serve_error(arguments: &[&str], variables: &[(&str, &str)], file_text: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("file"), file_text).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_framelog"));
    command.current_dir(&directory).env_clear().envs(variables.iter().copied());
    let output =
        command.args(["serve", "--cluster-secret=0123456789abcdef", "--zone=?"]).args(arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn comment_after_a_comma_and_control_characters_are_no_keys() {
    for marker in ["#", ";", "//", "--"] {
        let text = format!("{KEY},{marker}previous-key-removed");
        let error = get_serve_error(&["--api-key-file=file"], &[], &text);
        assert!(error.contains("comment"), "{error}");
    }
    assert!(get_serve_error(&["--api-key-file=file"], &[], &"\0".repeat(33)).contains("control character"));
}

#[test]
fn flag_overrides_the_variable_of_the_other_form() {
    for (argument, variable) in [
        ("--api-key-file=file", ("FRAMELOG_API_KEY", "short")),
        (&format!("--api-key={KEY}"), ("FRAMELOG_API_KEY_FILE", "missing")),
    ] {
        let error = get_serve_error(&[argument], &[variable], KEY);
        assert!(error.contains(ZONE_ERROR) && error.contains(&format!("overrides {}", variable.0)), "{error}");
    }
    assert!(get_serve_error(&["--api-key-file=file", "--api-key", KEY], &[], KEY).contains("exclude each other"));
}

#[test]
fn a_secret_in_the_configuration_file_beside_another_source_stops_the_start() {
    let key_flag = format!("--api-key={KEY}");
    for (arguments, variables, key) in [
        (&[key_flag.as_str()][..], &[][..], "cluster_secret"),
        (&[&key_flag], &[], "cluster_secret_file"),
        (&[&key_flag], &[], "api_key"),
        (&["--api-key-file=other"], &[], "api_key"),
        (&[], &[("FRAMELOG_API_KEY", KEY)], "api_key_file"),
        (&[&key_flag, "--named-keys-file=other"], &[], "named_keys_file"),
    ] {
        let error = get_serve_error(&[arguments, &["--config=file"]].concat(), variables, &format!("{key} = '{KEY}0'"));
        assert!(error.contains("also in --config") && !error.contains(KEY), "{key}: {error}");
    }
}

#[test]
fn a_cluster_secret_in_a_variable_beside_its_flag_stops_the_start() {
    for variable in ["FRAMELOG_CLUSTER_SECRET", "FRAMELOG_CLUSTER_SECRET_FILE"] {
        let error = get_serve_error(&["--api-key-file=file"], &[(variable, "fedcba9876543210")], KEY);
        assert!(error.contains(&format!("--cluster-secret and {variable} exclude each other")), "{error}");
    }
}

#[test]
fn errors_do_not_print_a_key() {
    for (arguments, file_text, expected) in [
        (&["--config=file"][..], format!("api_key = {KEY}"), "quoted string"),
        (&["--config=file"], format!("api_key_file = \"{KEY}\""), "cannot read"),
        (&["--named-keys-file=file"], format!("[keys]\nratings = '{KEY}'"), "line 2: invalid type"),
        (&["--named-keys-file=file"], format!("[keys.ratings]\nscopes = ['{KEY}']"), "line 2: unknown variant"),
        (&["--config=file"], format!("seeds = '{KEY}'"), "line 1: invalid type"),
        (&["--api-key", "fedcba9876543210,", KEY], String::new(), "unexpected argument"),
        (&[format!("--api-key {KEY}").as_str()], String::new(), "'--api-key <redacted"),
        (&[format!("--api-key{KEY}").as_str()], String::new(), "'--api-key<redacted"),
        (&["--gateway-certificate-fiel"], String::new(), "'--gateway-certificate-fiel'"),
    ] {
        let error = get_serve_error(arguments, &[], &file_text);
        assert!(error.contains(expected) && !error.contains(KEY), "{error}");
    }
}

#[test]
fn flag_works_in_a_command_without_its_file_form() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_framelog"));
    let output = command.args(["run", "--api-key", KEY, "missing.toml"]).env_clear().output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.contains("missing.toml") && !error.contains("panicked"), "{error}");
}

#[test]
fn invalid_value_that_contains_further_options_is_redacted() {
    let error = get_serve_error(&[&format!("--threads=2 --api-key={KEY}")], &[], "");
    assert!(error.contains("--threads") && !error.contains(KEY), "{error}");
}

#[test]
fn placeholders_paths_and_titles_are_no_keys() {
    let title_and_key = format!("production-api-keys\n{KEY}");
    for text in ["${FRAMELOG_API_KEY}", "$(openssl rand -hex 32)", "/run/secrets/framelog/key", &title_and_key] {
        for error in [
            get_serve_error(&["--api-key-file=file"], &[], text),
            get_serve_error(&[], &[("FRAMELOG_API_KEY", text)], ""),
        ] {
            assert!(error.contains("placeholder") && !error.contains(KEY), "{text}: {error}");
        }
    }
}
