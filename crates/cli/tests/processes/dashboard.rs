//! The Grafana dashboard and the runbook in `deploy/` and `docs/`.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;

use framelog_runner::{ChildProcess, ClusterOptions, LocalCluster};
use serde_json::{Value, json};

use crate::live_match::LiveMatch;
use crate::support::PROGRAM;

#[test]
fn each_alert_has_a_runbook_entry_and_each_entry_an_alert() {
    let alerts = include_str!("../../../../deploy/alerts.yml").lines();
    let mut alert_names = Vec::from_iter(alerts.filter_map(|line| line.trim().strip_prefix("- alert: ")));
    let rows =
        include_str!("../../../../docs/operate/runbook.md").lines().filter(|line| line.starts_with("| `Framelog"));
    let rows =
        rows.inspect(|row| assert_eq!(row.split('|').filter(|cell| !cell.trim().is_empty()).count(), 4, "{row}"));
    let mut entry_names = Vec::from_iter(rows.filter_map(|row| row.split('`').nth(1)));
    alert_names.sort_unstable();
    entry_names.sort_unstable();
    assert_eq!(alert_names, entry_names);
}

#[test]
#[ignore = "takes 20 s, and needs prometheus"]
fn each_dashboard_query_returns_data_from_prometheus() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let targets = [0, 1, 2].map(|index| cluster.get_api_address(index).to_string());
    let job = json!({"job_name": "framelog", "scrape_interval": "1s", "static_configs": [{"targets": targets}]});
    std::fs::write(directory.path().join("config.yml"), json!({"scrape_configs": [job]}).to_string()).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=config.yml", "--storage.tsdb.path=data", &format!("--web.listen-address={address}")]);
    command.current_dir(&directory).stderr(Stdio::null());
    let _prometheus = ChildProcess::spawn(command, &[]).expect("prometheus is on the path");
    let mut live_match = LiveMatch::start(&cluster);
    live_match.play_for(Duration::from_secs(15));

    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let has_data = |query: &str| {
        let mut response = agent.get(format!("http://{address}/api/v1/query")).query("query", query).call().unwrap();
        let response: Value = response.body_mut().read_json().unwrap();
        response["data"]["result"].as_array().unwrap().iter().any(|series| series["value"][1] != "NaN")
    };
    assert!(!has_data("framelog_no_such_metric"));
    let dashboard: Value = serde_json::from_str(include_str!("../../../../deploy/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = Vec::from_iter(panels.filter_map(|panel| panel["targets"].as_array()).flatten());
    for target in &targets {
        let query = target["expr"].as_str().unwrap().replace("$instance", ".+").replace("$__rate_interval", "1m");
        live_match.play_until(&format!("{query} has data"), || has_data(&query));
    }
    assert!(targets.len() >= 30, "{} queries", targets.len());
}
