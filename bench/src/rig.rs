//! The network and the cores of one measurement.
//!
//! On the veth rig each server has its own network namespace, linked to that of the players, which also routes between
//! the servers. Threaded NAPI gives each receive queue a kernel thread, as a network card's interrupt would. The
//! servers' receive threads count as their cost, and the players' do not.

use std::ffi::OsStr;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, Pid, move_into_link_name_space, sched_setaffinity};

use crate::cpu_time::{count_device_interrupts, find_tasks};
use crate::entry::ClusterSize;

pub const DEFAULT_SERVER_COUNT: usize = 3;
const MIN_PLAYER_CPU_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RigKind {
    Loopback,
    Veth,
}

#[derive(Clone, Debug)]
pub struct CpuAssignment {
    /// One core for each thread of each server.
    pub servers: Vec<Vec<usize>>,
    /// One core for the receive threads of each server, on the veth rig.
    server_receive: Vec<usize>,
    /// The same for the players' ends.
    player_receive: Vec<usize>,
    /// The core that gets the most device interrupts, which are the disk's. Nothing is assigned to it.
    pub disk: usize,
    pub players: Vec<usize>,
}

impl CpuAssignment {
    pub fn from_allowed_cpus(size: ClusterSize, rig_kind: RigKind) -> Result<Self> {
        let mut players = framelog_runner::get_allowed_cpus()?;
        let receive_count = if rig_kind == RigKind::Veth { size.server_count } else { 0 };
        let required_count = size.count_all_threads() + 2 * receive_count + 1 + MIN_PLAYER_CPU_COUNT;
        ensure!(
            players.len() >= required_count,
            "the benchmark needs {required_count} cores, but has {}",
            players.len()
        );
        let interrupt_counts = count_device_interrupts()?;
        players.sort_by_key(|&cpu| interrupt_counts.get(&cpu));
        let disk = players.pop().expect("the count of cores was checked");
        players.sort_unstable();
        // The last cores go to the servers, because the first ones get most of a machine's other work.
        let mut take_cpus = |count| players.split_off(players.len() - count);
        let servers = (0..size.server_count).map(|_| take_cpus(size.thread_count.into())).collect();
        Ok(Self {
            servers,
            server_receive: take_cpus(receive_count),
            player_receive: take_cpus(receive_count),
            disk,
            players,
        })
    }

    /// Returns the cores of the first server and of its receive threads.
    pub fn list_first_server_cpus(&self) -> Vec<usize> {
        self.servers[0].iter().chain(self.server_receive.first()).copied().collect()
    }
}

/// A host of the rig.
#[derive(Clone, Copy)]
pub enum Host {
    Players,
    Server(usize),
}

/// Its namespaces are deleted on drop.
pub struct Rig {
    kind: RigKind,
    server_count: usize,
    /// Keeps the names and addresses of concurrent benchmarks apart.
    id: u16,
}

impl Rig {
    pub fn create(kind: RigKind, size: ClusterSize) -> Result<Self> {
        let ClusterSize { server_count, thread_count: queue_count } = size;
        let rig = Self { kind, server_count, id: std::process::id() as u16 };
        if kind == RigKind::Loopback {
            return Ok(rig);
        }
        let hub = rig.get_namespace(Host::Players);
        run_script(&format!("ip netns add {hub}; ip netns exec {hub} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'"))?;
        for index in 0..server_count {
            let (namespace, [server_end, hub_end]) =
                (rig.get_namespace(Host::Server(index)), rig.get_interfaces(index));
            let queues = format!("numrxqueues {queue_count} numtxqueues {queue_count}");
            run_script(&format!(
                "ip netns add {namespace}
                 ip link add {server_end} {queues} netns {namespace} type veth peer name {hub_end} {queues} netns {hub}"
            ))?;
            for (namespace, interface, host) in [(&namespace, server_end, 1), (&hub, hub_end, 2)] {
                run_script(&format!(
                    "ip -n {namespace} address add 10.200.{index}.{host}/24 dev {interface}
                     ip -n {namespace} link set lo up; ip -n {namespace} link set {interface} up
                     ip netns exec {namespace} ethtool -K {interface} gro on tso off
                     ip netns exec {namespace} sh -c 'echo 1 > /sys/class/net/{interface}/threaded'"
                ))?;
            }
            run_script(&format!("ip -n {namespace} route add default via 10.200.{index}.2"))?;
        }
        Ok(rig)
    }

    pub fn get_server_ip(&self, index: usize) -> Ipv4Addr {
        let [high, low] = self.id.to_be_bytes();
        match self.kind {
            RigKind::Loopback => Ipv4Addr::new(127, 1 + index as u8, high, low),
            RigKind::Veth => Ipv4Addr::new(10, 200, index as u8, 1),
        }
    }

    /// Returns a command that runs `program` on `host`, without the caller's framelog configuration.
    pub fn build_command(&self, host: Host, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(if self.kind == RigKind::Veth { "ip".as_ref() } else { program.as_ref() });
        if self.kind == RigKind::Veth {
            command.args(["netns", "exec", &self.get_namespace(host)]).arg(program);
        }
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"FRAMELOG_")) {
            command.env_remove(name);
        }
        command
    }

    /// Returns the result of `function`, which runs in the players' network namespace.
    pub fn run_on_players_host<T: Send>(&self, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let run_in_namespace = || {
            if self.kind == RigKind::Veth {
                let namespace = std::fs::File::open(format!("/run/netns/{}", self.get_namespace(Host::Players)))?;
                move_into_link_name_space(namespace.as_fd(), None)?;
            }
            function()
        };
        std::thread::scope(|scope| scope.spawn(run_in_namespace).join().expect("`function` does not panic"))
    }

    /// Pins all receive threads, and returns those of the servers. Call it once the servers have started, because
    /// attaching an XDP program may replace the threads.
    pub fn pin_receive_threads(&self, cpus: &CpuAssignment) -> Result<Vec<u32>> {
        let mut server_pids = Vec::new();
        for (index, (&server_cpu, &player_cpu)) in cpus.server_receive.iter().zip(&cpus.player_receive).enumerate() {
            let [server_end, hub_end] = self.get_interfaces(index);
            server_pids.extend(pin_interface_threads(&server_end, server_cpu)?);
            pin_interface_threads(&hub_end, player_cpu)?;
        }
        Ok(server_pids)
    }

    fn get_namespace(&self, host: Host) -> String {
        match host {
            Host::Players => format!("framelog-{}-players", self.id),
            Host::Server(index) => format!("framelog-{}-server-{index}", self.id),
        }
    }

    /// Returns the server's and the players' end of a link. The names are short, so that thread names contain them.
    fn get_interfaces(&self, index: usize) -> [String; 2] {
        ["s", "p"].map(|end| format!("{end}{index:02x}{:04x}", self.id))
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if self.kind == RigKind::Veth {
            for host in (0..self.server_count).map(Host::Server).chain([Host::Players]) {
                // Deleting the links first is synchronous, so their threads are gone before the next rig starts.
                let namespace = self.get_namespace(host);
                if let Host::Server(index) = host {
                    _ = run_script(&format!("ip -n {namespace} link delete {}", self.get_interfaces(index)[0]));
                }
                _ = run_script(&format!("ip netns delete {namespace}"));
            }
        }
    }
}

fn pin_interface_threads(interface: &str, cpu: usize) -> Result<Vec<u32>> {
    let pids = find_tasks(&[format!("napi/{interface}")]);
    ensure!(!pids.is_empty(), "interface {interface} has no NAPI thread, so its receive cost cannot be counted");
    pids.iter().try_for_each(|&pid| pin_thread(Pid::from_raw(pid as i32), cpu))?;
    Ok(pids)
}

/// Restricts the thread `pid`, or else the calling one, to `cpu`.
pub fn pin_thread(pid: Option<Pid>, cpu: usize) -> Result<()> {
    let mut cpu_set = CpuSet::new();
    cpu_set.set(cpu);
    Ok(sched_setaffinity(pid, &cpu_set)?)
}

fn run_script(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output().context("cannot start sh")?;
    ensure!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
