//! Named keys, TLS, and their reload on SIGHUP.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_scenario::RestartDisk;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, read_metric_sum, wait_until};

const SCOPES: [&str; 6] = ["create", "read", "spectate", "control", "monitor", "admin"];

fn build_secret(index: usize) -> String {
    format!("{index:032x}")
}

/// Writes a key for each of `scope_indices`, which has that scope and its name, as an editor on Windows would.
fn write_keys(path: &Path, scope_indices: impl Iterator<Item = usize>) {
    let format_key = |index: usize| {
        format!("[keys.{0}]\r\nsecret = '{1}'\r\nscopes = ['{0}']\r\n", SCOPES[index], build_secret(index))
    };
    std::fs::write(path, String::from_iter(["\u{feff}".to_owned()].into_iter().chain(scope_indices.map(format_key))))
        .unwrap();
}

fn start_servers_with_keys() -> (LocalCluster, PathBuf, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let [keys_path, secret_path] = ["keys.toml", "cluster-secret"].map(|name| directory.path().join(name));
    write_keys(&keys_path, 0..SCOPES.len());
    std::fs::write(&secret_path, build_secret(100)).unwrap();
    let server_arguments = vec![
        format!("--named-keys-file={}", keys_path.display()),
        format!("--cluster-secret-file={}", secret_path.display()),
    ];
    let cluster = LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    (cluster, keys_path, directory)
}

/// Each `POST` has an invalid body, so that it changes nothing.
fn get_status(cluster: &LocalCluster, method: &str, path: &str, secret: &str) -> u16 {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let request =
        ureq::http::Request::builder().method(method).uri(format!("http://{}{path}", cluster.get_api_address(0)));
    let request =
        request.header("Authorization", format!("Bearer {secret}")).body(if method == "POST" { "[" } else { "" });
    agent.run(request.unwrap()).unwrap().status().as_u16()
}

/// Sends SIGHUP, and waits until the log has one more line with `expected`.
fn reload_server(cluster: &LocalCluster, index: usize, expected: &str) {
    let count_lines = || std::fs::read_to_string(cluster.get_log_path(index)).unwrap().matches(expected).count();
    let old_count = count_lines();
    kill_process(Pid::from_raw(cluster.get_pid(index).unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    wait_until(&format!("the log has {expected:?}"), || count_lines() > old_count);
}

#[test]
fn each_key_reaches_exactly_the_endpoints_of_its_scope() {
    let (cluster, ..) = &start_servers_with_keys();
    let document = crate::support::call_api(cluster, 0, "/openapi.json", None).1;
    let mut endpoint_count = 0;
    for (route, methods) in document["paths"].as_object().unwrap().iter().filter(|(route, _)| route.starts_with("/v1"))
    {
        for method in methods.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            let expected_scope = match (&*method, route.rsplit('/').next().unwrap()) {
                ("POST", "rooms") => "create",
                ("GET", "rooms" | "{room_id}" | "result" | "timeline" | "replay" | "partial-replay")
                | ("POST", "read") => "read",
                ("POST", "spectator-tokens") => "spectate",
                ("POST", "end" | "commands" | "kick" | "tokens")
                | ("POST", "pause" | "resume" | "referee-tokens" | "verdict") => "control",
                ("GET", "status" | "capacity" | "servers" | "{server_id}") => "monitor",
                _ => "admin",
            };
            let path = route.replace("{room_id}", "invalid").replace("{seat}", "0").replace("{server_id}", "9");
            for (index, scope) in SCOPES.into_iter().enumerate() {
                let status = get_status(cluster, &method, &path, &build_secret(index));
                let expected =
                    if [expected_scope, "admin"].contains(&scope) { &[200, 400, 404, 503][..] } else { &[403] };
                assert!(expected.contains(&status), "{method} {route} gives {status} to the key {scope}");
            }
            assert_eq!(get_status(cluster, &method, &path, &build_secret(99)), 401, "{method} {route}");
            endpoint_count += 1;
        }
    }
    assert!(endpoint_count >= 19, "{endpoint_count} endpoints");
}

#[test]
fn reload_removes_a_key_within_2_s_and_an_invalid_file_changes_nothing() {
    let (cluster, keys_path, _) = &start_servers_with_keys();
    let call_as_monitor = || get_status(cluster, "GET", "/v1/capacity", &build_secret(4));
    let secret = build_secret(7);
    for (text, expected) in [
        (format!("[keys.a]\nsecret = '{secret}'\nscopes = ['reed']"), "line 3: unknown variant `reed`"),
        (format!("[keys.a]\nsecret = '{secret}'\nscope = ['read']"), "unknown field `scope`"),
        (format!("[keys.a]\nsecret = '{secret}'\nscopes = []"), "keys.a.scopes"),
        ("[keys.b]\nsecret = '${KEY_OF_THE_MATCHMAKER}'\nscopes = ['read']".into(), "keys.b.secret"),
        (format!("[keys.\"a\\nb\"]\nsecret = '{secret}'\nscopes = ['read']"), "the name of each key"),
        (format!("[keys.a]\nsecret = '{secret}'\nscopes = ['read']\nnamespace = 'x'"), "keys.a.namespace"),
        (format!("[keys.a]\nsecret = '{secret}'\nscopes = ['admin']\nnamespace = 'x'\n[namespaces.x]"), "has admin"),
        ("[namespaces.'']".into(), "the name of each namespace"),
        (format!("[keys.c]\nsecret = '{}'\nscopes = ['read']", cluster.get_api_key()), "also that of api-key[0]"),
    ] {
        std::fs::write(keys_path, text).unwrap();
        reload_server(cluster, 0, expected);
        assert_eq!((call_as_monitor(), read_metric_sum(cluster, 0, "reload_failed")), (200, 1.0));
    }
    assert!(!std::fs::read_to_string(cluster.get_log_path(0)).unwrap().contains(&secret));
    write_keys(keys_path, 0..4);
    let start = Instant::now();
    reload_server(cluster, 0, "reloaded");
    wait_until("the key is refused", || call_as_monitor() == 401);
    println!("the key was refused after {:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_secs(2));
    wait_until("the reload counts as a success", || read_metric_sum(cluster, 0, "reload_failed") == 0.0);
}

#[test]
fn cluster_secret_is_rotated_without_a_restart() {
    let (mut cluster, keys_path, _directory) = start_servers_with_keys();
    let (secret_path, [old, new]) = (keys_path.with_file_name("cluster-secret"), [100, 101].map(build_secret));
    let mut live_match = LiveMatch::start(&cluster);
    std::fs::write(&secret_path, &new).unwrap();
    reload_server(&cluster, 0, "shares no secret");
    for text in [format!("{old}\n{new}"), format!("{new}\n{old}"), new.clone()] {
        std::fs::write(&secret_path, text).unwrap();
        for index in 0..3 {
            reload_server(&cluster, index, "reloaded");
            live_match.play_frames(20);
        }
    }
    assert!((0..3).all(|index| read_metric_sum(&cluster, index, "peer_incompatible_datagrams_total") == 0.0));
    // This server has never had the old secret.
    cluster.start_server(0, RestartDisk::default()).unwrap();
    cluster.wait_until_ready().unwrap();
    LiveMatch::start(&cluster);
}

#[test]
#[ignore = "needs openssl and curl"]
fn api_serves_tls_and_a_renewed_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let run_program = |program: &str, arguments: &str| {
        let mut command = Command::new(program);
        let output = command
            .args(arguments.split(' '))
            .current_dir(&directory)
            .env("SSL_CERT_FILE", "trusted.pem")
            .output()
            .unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let address = cluster.get_api_address(0);
    let create_certificate = || {
        let arguments = format!(
            "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:{} -addext basicConstraints=CA:FALSE \
             -keyout key.pem -out chain.pem",
            address.ip()
        );
        assert!(run_program("openssl", &arguments).0);
    };
    let trust_certificate =
        || std::fs::copy(directory.path().join("chain.pem"), directory.path().join("trusted.pem")).unwrap();
    create_certificate();
    trust_certificate();
    for (flag, name) in [("certificate", "chain.pem"), ("private-key", "key.pem")] {
        cluster.add_server_argument(format!("--api-{flag}-file={}", directory.path().join(name).display()));
    }
    cluster.start_server(0, RestartDisk::default()).unwrap();
    let run_status =
        || run_program(PROGRAM, &format!("status --url https://{address} --api-key {}", cluster.get_api_key()));
    wait_until("the status arrives through TLS", || run_status().0);
    assert!(cluster.get_api_client(0).fetch_status().is_err(), "the API answers without TLS");
    let fetch_metrics = |options: &str| {
        run_program("curl", &format!("--noproxy * --cacert trusted.pem {options}https://{address}/metrics")).1
    };
    assert!(fetch_metrics("").contains("unauthorized"));
    assert!(
        fetch_metrics(&format!("--oauth2-bearer {} ", cluster.get_api_key()))
            .contains("framelog_api_certificate_expiry_seconds 1")
    );

    create_certificate();
    reload_server(&cluster, 0, "reloaded");
    assert!(run_status().1.contains("certificate"), "the old certificate is still served");
    trust_certificate();
    wait_until("the new certificate is accepted", || run_status().0);
}

#[test]
#[ignore = "needs openssl"]
fn reload_takes_the_gateways_certificate_from_the_configuration_and_reports_an_invalid_one() {
    let directory = tempfile::tempdir().unwrap();
    for day_count in [10, 100] {
        let arguments = format!(
            "req -x509 -newkey ed25519 -nodes -subj /CN=test -days {day_count} -keyout {day_count}.key -out {day_count}.pem"
        );
        assert!(
            Command::new("openssl")
                .args(arguments.split(' '))
                .current_dir(&directory)
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    let config_path = directory.path().join("framelog.toml");
    let write_config = |certificate_name: &str, key_name: &str| {
        let [certificate_path, key_path] = [certificate_name, key_name].map(|name| directory.path().join(name));
        let text = format!("gateway_certificate_file = {certificate_path:?}\ngateway_private_key_file = {key_path:?}");
        std::fs::write(&config_path, text).unwrap();
    };
    write_config("10.pem", "10.key");
    let server_arguments = vec![format!("--config={}", config_path.display())];
    let options = ClusterOptions { server_arguments, has_gateways: true, ..ClusterOptions::new(PROGRAM, 3) };
    let cluster = &LocalCluster::start(options).unwrap();
    let read_expiry_s = || read_metric_sum(cluster, 0, "gateway_certificate_expiry_seconds");
    let first_expiry_s = read_expiry_s();

    write_config("100.pem", "10.key");
    reload_server(cluster, 0, "cannot use");
    assert_eq!((read_metric_sum(cluster, 0, "reload_failed"), read_expiry_s()), (1.0, first_expiry_s));
    write_config("100.pem", "100.key");
    reload_server(cluster, 0, "reloaded");
    wait_until("the gateway has the new certificate", || read_expiry_s() >= first_expiry_s + 90.0 * 86_400.0);
}
