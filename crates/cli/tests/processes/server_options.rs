//! Options as environment files, templates and shell scripts leave them.

use std::fs::File;
use std::process::Command;

use framelog_runner::ChildProcess;

use crate::hosts::Hosts;
use crate::support::{PROGRAM, wait_until};

/// Returns the command of host 1, with each flag of `Hosts::build_command` as a variable that `pad_value` has changed.
fn build_command_with_variables(hosts: &Hosts, pad_value: impl Fn(&str) -> String) -> Command {
    let original = hosts.build_command(1, 1, &[1]);
    let mut command = Command::new(PROGRAM);
    command.arg("serve").stderr(File::create(hosts.directory.path().join("1.log")).unwrap());
    let arguments = Vec::from_iter(original.get_args().skip(1).map(|argument| argument.to_str().unwrap()));
    for pair in arguments.chunks(2) {
        command.env(format!("FRAMELOG{}", pair[0][1..].replace('-', "_").to_uppercase()), pad_value(pair[1]));
    }
    command.envs(original.get_envs().map(|(name, value)| (name, pad_value(value.unwrap().to_str().unwrap()))));
    command
}

fn assert_server_is_in_zone_a(hosts: &Hosts, command: Command) {
    let mut server = ChildProcess::spawn(command, &[]).unwrap();
    wait_until("the server answers", || {
        assert_eq!(server.poll_exit(), None, "{}", hosts.read_log(1));
        hosts.get_client(1).fetch_status().is_ok()
    });
    assert_eq!(hosts.get_client(1).fetch_status().unwrap().nodes[0].node.zone, "zone-a");
}

#[test]
fn padded_variables_flags_and_file_values_read_like_clean_ones() {
    for (prefix, suffix) in [("", "\r"), (" \t", " \n"), ("\u{feff}", "\u{a0}\r\n")] {
        let pad_value = |value: &str| format!("{prefix}{value}{suffix}");
        let hosts = Hosts::new();
        let path = hosts.directory.path().join("framelog.toml");
        let [advertise, io] = [&hosts.get_address(1, 7700).to_string(), "socket"].map(pad_value);
        let table = serde_json::json!({"advertise": advertise, "io": io});
        std::fs::write(&path, format!("advertise = {}\r\nio = {}\r\n", table["advertise"], table["io"])).unwrap();
        let mut command = build_command_with_variables(&hosts, pad_value);
        command.env(format!("{prefix}FRAMELOG_ZONE"), pad_value("zone-a")).env("RUST_LOG", pad_value("error"));
        command.arg(format!("--threads={}", pad_value("1"))).args(["--config", &pad_value(path.to_str().unwrap())]);
        assert_server_is_in_zone_a(&hosts, command);
        assert!(hosts.directory.path().join("1/identity.toml").exists());
        assert_eq!(hosts.read_log(1), "");
    }
}

#[test]
fn an_existing_data_directory_with_a_padded_name_stays_in_use() {
    let hosts = Hosts::new();
    std::fs::create_dir(hosts.directory.path().join("1\r")).unwrap();
    let mut command = build_command_with_variables(&hosts, |value| format!("{value}\r"));
    command.env("FRAMELOG_ZONE", "zone-a");
    assert_server_is_in_zone_a(&hosts, command);
    assert!(hosts.directory.path().join("1\r/identity.toml").exists());
}

#[test]
fn a_server_releases_the_memory_that_stretches_its_passphrase() {
    let measure_anonymous_kib = |cluster_secret: &str| {
        let hosts = Hosts::new();
        let mut command = build_command_with_variables(&hosts, str::to_owned);
        command.env("FRAMELOG_CLUSTER_SECRET", cluster_secret);
        let server = ChildProcess::spawn(command, &[]).unwrap();
        wait_until("the server answers", || hosts.get_client(1).fetch_status().is_ok());
        let status = std::fs::read_to_string(format!("/proc/{}/status", server.get_pid())).unwrap();
        let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB")).unwrap();
        value.trim().parse::<u64>().unwrap()
    };
    let [generated_kib, passphrase_kib] = [&"5e".repeat(16), "a-development-passphrase"].map(measure_anonymous_kib);
    // Argon2id allocates 19 MiB.
    assert!(
        passphrase_kib < generated_kib + (3 << 10),
        "passphrase_kib={passphrase_kib}, generated_kib={generated_kib}"
    );
}
