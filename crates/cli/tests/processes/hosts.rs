//! Servers on loopback addresses, which a test starts and stops one by one.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;

use framelog_runner::{ApiClient, ChildProcess};
use framelog_server::api::NodeState;
use tempfile::TempDir;

use crate::support::{PROGRAM, wait_until};

pub const API_KEY: &str = "the-key-of-the-test-matchmaker";
pub const PEER_PORT: u16 = 7800;

/// A random block of loopback addresses. A host is the last byte of one, and has a data directory and a log.
pub struct Hosts {
    network: [u8; 2],
    pub directory: TempDir,
}

impl Hosts {
    pub fn new() -> Self {
        Self { network: [rand::random_range(128..255), rand::random()], directory: tempfile::tempdir().unwrap() }
    }

    pub fn get_address(&self, host: u8, port: u16) -> SocketAddr {
        (Ipv4Addr::new(127, self.network[0], self.network[1], host), port).into()
    }

    pub fn get_client(&self, host: u8) -> ApiClient {
        ApiClient::new(self.get_address(host, 7900), API_KEY)
    }

    pub fn read_log(&self, host: u8) -> String {
        std::fs::read_to_string(self.directory.path().join(format!("{host}.log"))).unwrap()
    }

    pub fn wipe_disk(&self, host: u8) {
        std::fs::remove_dir_all(self.directory.path().join(host.to_string())).unwrap();
    }

    pub fn build_command(&self, host: u8, server_id: u8, seed_hosts: &[u8]) -> Command {
        let seeds = Vec::from_iter(seed_hosts.iter().map(|host| self.get_address(*host, PEER_PORT).to_string()));
        let mut command = Command::new(PROGRAM);
        command.args(["serve", "--id", &server_id.to_string(), "--seeds", &seeds.join(",")]);
        command.args(["--listen", &self.get_address(host, 7700).to_string()]);
        command.args(["--api-listen", &self.get_address(host, 7900).to_string()]);
        command.arg("--data-directory").arg(self.directory.path().join(host.to_string()));
        command.env("FRAMELOG_CLUSTER_SECRET", "the-secret-of-both-clusters").env("FRAMELOG_API_KEY", API_KEY);
        command.stderr(File::create(self.directory.path().join(format!("{host}.log"))).unwrap());
        command
    }

    pub fn start_server(&self, host: u8, server_id: u8, seed_hosts: &[u8]) -> ChildProcess {
        ChildProcess::spawn(self.build_command(host, server_id, seed_hosts), &[]).unwrap()
    }

    /// Returns whether each of `hosts` is ready and lists exactly those as alive.
    pub fn is_cluster(&self, hosts: &[u8]) -> bool {
        let expected = BTreeSet::from_iter(hosts.iter().map(|host| self.get_address(*host, 0).ip()));
        hosts.iter().all(|host| {
            self.get_client(*host).fetch_status().is_ok_and(|status| {
                let alive = status.nodes.iter().filter(|node| node.state == NodeState::Alive);
                status.is_ready && BTreeSet::from_iter(alive.map(|node| node.node.client_address.ip())) == expected
            })
        })
    }

    pub fn wait_for_cluster(&self, hosts: &[u8]) {
        wait_until(&format!("hosts {hosts:?} are one cluster"), || self.is_cluster(hosts));
    }

    pub fn read_metric(&self, host: u8, name: &str) -> f64 {
        let text = self.get_client(host).fetch_metrics().unwrap();
        let lines = text.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).reduce(|a, b| a + b).expect(name)
    }
}
