//! The network and the cores of one measurement.

mod cpus;
mod flow_control;
mod sockets;
mod switch_program;
mod switched;

use std::ffi::OsStr;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::Result;

pub use self::cpus::{CpuAssignment, pin_thread};
pub use self::flow_control::SwitchCounts;
pub use self::switched::{PLAYER_NETWORK, SwitchedNetwork};

pub const DEFAULT_SERVER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RigKind {
    /// Each server pays for its own packets and no others. It needs root, iproute2 and ethtool.
    Switched,
    /// A sender runs its receiver's network stack. It needs no privilege.
    Loopback,
}

/// A host of the rig.
#[derive(Clone, Copy)]
pub enum Host {
    Players,
    Server(usize),
}

pub struct Rig {
    /// `None` on loopback.
    pub network: Option<SwitchedNetwork>,
    /// Keeps the names and addresses of concurrent benchmarks apart.
    id: u16,
}

impl Rig {
    pub fn create(kind: RigKind, cpus: &CpuAssignment) -> Result<Self> {
        let id = std::process::id() as u16;
        Ok(Self { network: (kind == RigKind::Switched).then(|| SwitchedNetwork::create(id, cpus)).transpose()?, id })
    }

    pub fn get_server_ip(&self, index: usize) -> Ipv4Addr {
        let [high, low] = self.id.to_be_bytes();
        match self.network {
            None => Ipv4Addr::new(127, 1 + index as u8, high, low),
            Some(_) => switched::get_server_ip(index),
        }
    }

    /// Returns a command that runs `program` on `host`, without the caller's framelog configuration.
    pub fn build_command(&self, host: Host, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(if self.network.is_some() { "ip".as_ref() } else { program.as_ref() });
        if let Some(network) = &self.network {
            command.args(["netns", "exec", &network.get_namespace(host)]).arg(program);
        }
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"FRAMELOG_")) {
            command.env_remove(name);
        }
        command
    }

    /// Returns the result of `function`, which runs in the players' network namespace.
    pub fn run_on_players_host<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        match &self.network {
            Some(network) => switched::run_in_namespace(&network.get_namespace(Host::Players), function),
            None => function(),
        }
    }
}
