//! The faults of a cluster that the runner does not control, as its operator writes them down.

use std::net::ToSocketAddrs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use framelog_record::{Expectation, FaultRecord, ServerRecord, Timeline};
use framelog_scenario::{convert_ms_to_us, convert_s_to_us};
use serde::Deserialize;

/// A timeline with wall-clock times. `docs/internals/scale.md` defines each field.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineFile {
    clock_tolerance_ms: f64,
    servers: Vec<ServerEntry>,
    #[serde(default)]
    faults: Vec<FaultEntry>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServerEntry {
    client_addresses: Vec<String>,
    cpu_time_s: Option<f64>,
    max_rss_mib: Option<f64>,
    #[serde(default)]
    unplanned_exits: Vec<String>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultEntry {
    kind: String,
    expect: Expectation,
    targets: Vec<usize>,
    start_unix_s: f64,
    heal_unix_s: Option<f64>,
    isolated_unix_s: Option<(f64, f64)>,
    #[serde(default)]
    drops_client_packets: bool,
}

impl TimelineFile {
    pub fn load(path: &Path) -> Result<Self> {
        let parse_file = || Self::parse(&std::fs::read_to_string(path)?);
        parse_file().with_context(|| format!("cannot read the timeline {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let file: Self = toml::from_str(text)?;
        let server_count = file.servers.len();
        for (index, fault) in file.faults.iter().enumerate() {
            ensure!(
                fault.targets.iter().all(|target| *target < server_count),
                "`faults[{index}].targets` must be indices of the {server_count} servers, but is {:?}",
                fault.targets
            );
            ensure!(
                fault.heal_unix_s.is_none_or(|heal_unix_s| heal_unix_s >= fault.start_unix_s),
                "`faults[{index}].heal_unix_s` is before its `start_unix_s`"
            );
        }
        Ok(file)
    }

    /// Converts the times to those of a run whose warm-up started at `start_unix_us`.
    pub fn convert(&self, start_unix_us: u64) -> Result<Timeline> {
        let convert_time = |unix_s: f64| convert_s_to_us(unix_s).saturating_sub(start_unix_us);
        let mut timeline = Timeline {
            servers: self.servers.iter().map(ServerEntry::convert).collect::<Result<_>>()?,
            clock_tolerance_us: convert_ms_to_us(self.clock_tolerance_ms),
            ..Timeline::default()
        };
        for (index, fault) in self.faults.iter().enumerate() {
            let start_us = convert_time(fault.start_unix_s);
            ensure!(start_us > 0, "`faults[{index}].start_unix_s` is before the start of the run");
            timeline.faults.push(FaultRecord {
                kind: fault.kind.clone(),
                expect: fault.expect,
                targets: fault.targets.clone(),
                start_us,
                heal_us: fault.heal_unix_s.map(convert_time),
                drops_client_packets: fault.drops_client_packets,
            });
            let isolation = fault.isolated_unix_s.map(|(start_s, end_s)| (convert_time(start_s), convert_time(end_s)));
            fault.targets.iter().for_each(|target| timeline.servers[*target].isolations.extend(isolation));
        }
        timeline.faults.sort_by_key(|fault| fault.start_us);
        timeline.servers.iter_mut().for_each(|server| server.isolations.sort_unstable());
        Ok(timeline)
    }
}

impl ServerEntry {
    fn convert(&self) -> Result<ServerRecord> {
        let mut client_addresses = Vec::new();
        for address in &self.client_addresses {
            client_addresses.extend(address.to_socket_addrs().with_context(|| format!("cannot resolve {address:?}"))?);
        }
        Ok(ServerRecord {
            client_addresses,
            isolations: Vec::new(),
            cpu_time_us: self.cpu_time_s.map(convert_s_to_us),
            rss_samples: self.max_rss_mib.map(|mib| (0, (mib * f64::from(1 << 20)) as u64)).into_iter().collect(),
            unplanned_exits: self.unplanned_exits.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = r#"
        clock_tolerance_ms = 20
        servers = [{ client_addresses = ["127.0.0.1:7700"] }, { client_addresses = ["127.0.0.1:7701"] }]
        [[faults]]
        kind = "pause"
        expect = "failover"
        targets = [1]
        start_unix_s = 1010
        heal_unix_s = 1012.5
        isolated_unix_s = [1010.25, 1012]
    "#;

    #[test]
    fn times_count_from_the_start_of_the_run() {
        let text = format!("\u{feff}{}", TEXT.replace('\n', "\r\n"));
        let timeline = TimelineFile::parse(&text).unwrap().convert(1_000_000_000).unwrap();
        assert_eq!((timeline.faults[0].start_us, timeline.faults[0].heal_us), (10_000_000, Some(12_500_000)));
        assert_eq!(timeline.servers[0].isolations, []);
        assert_eq!(timeline.servers[1].isolations, [(10_250_000, 12_000_000)]);
    }

    #[test]
    fn errors_name_the_field() {
        let error = TimelineFile::parse(&TEXT.replace("[1]", "[2]")).unwrap_err();
        assert!(error.to_string().contains("faults[0].targets"), "{error}");
        let error = TimelineFile::parse(TEXT).unwrap().convert(2_000_000_000).unwrap_err();
        assert!(error.to_string().contains("faults[0].start_unix_s"), "{error}");
    }
}
