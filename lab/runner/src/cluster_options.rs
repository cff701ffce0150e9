//! The configuration of a local cluster.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use framelog_scenario::Infrastructure;

use crate::port_block::MAX_THREAD_COUNT;

const REPLICA_COUNT: usize = 3;
const MAX_SERVER_COUNT: usize = 1000;

/// What to start.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `framelog` binary.
    pub program: PathBuf,
    pub server_count: usize,
    /// Servers that are off at the start. Their indices follow those of the others.
    pub spare_server_count: usize,
    /// Server `i` is in zone `i % zone_count`.
    pub zone_count: usize,
    pub thread_count: u16,
    /// The CPUs of each server. A server without an element is not pinned.
    pub server_cpus: Vec<Vec<usize>>,
    /// Whether the servers accept browser clients.
    pub has_gateways: bool,
    /// The first port of server 0, which the other servers' ports follow. With `None`, free ports are chosen.
    pub first_port: Option<NonZeroU16>,
    /// With `None`, the key is random.
    pub api_key: Option<String>,
    /// More flags of `framelog serve`.
    pub server_arguments: Vec<String>,
    /// More environment variables of the servers.
    pub server_variables: Vec<(String, String)>,
    /// Where the servers' logs are kept. By default they are deleted with the cluster.
    pub log_directory: Option<PathBuf>,
    /// With `None`, the servers are plain `framelog serve` processes, and only signals and file copies affect them.
    pub emulation: Option<Emulation>,
}

/// The environment of servers that run with fault injection.
#[derive(Clone, Debug, Default)]
pub struct Emulation {
    pub seed: u64,
    pub infrastructure: Infrastructure,
    /// Lets a power loss drop unsynchronized writes, at the cost of one more system call for each sync.
    pub tracks_unsynced_writes: bool,
}

impl ClusterOptions {
    /// Returns the options for plain single-threaded servers in three zones.
    pub fn new(program: impl Into<PathBuf>, server_count: usize) -> Self {
        Self {
            program: program.into(),
            server_count,
            spare_server_count: 0,
            zone_count: REPLICA_COUNT,
            thread_count: 1,
            server_cpus: Vec::new(),
            has_gateways: false,
            first_port: None,
            api_key: None,
            server_arguments: Vec::new(),
            server_variables: Vec::new(),
            log_directory: None,
            emulation: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let total_count = self.server_count + self.spare_server_count;
        ensure!(
            self.server_count >= REPLICA_COUNT && total_count <= MAX_SERVER_COUNT,
            "a local cluster has between {REPLICA_COUNT} and {MAX_SERVER_COUNT} servers, but {total_count} were requested"
        );
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&self.thread_count),
            "a local server has between 1 and {MAX_THREAD_COUNT} threads, but {} were requested",
            self.thread_count
        );
        let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
        ensure!(
            self.api_key.as_ref().is_none_or(|key| !key.is_empty() && key.bytes().all(is_key_byte)),
            "the API key of a local cluster must consist of ASCII letters, digits and hyphens"
        );
        Ok(())
    }
}
