//! The switched rig: network namespaces whose veth links all end at a switch on cores of its own.
//!
//! Each server has one link, and the players have one for each server. Every end receives in a real-time NAPI thread
//! that a timer wakes, as a card's moderated interrupt would. So no sender wakes or runs a receiver. A server's thread
//! runs on the server's cores and counts as its cost. See journal/performance/switched-rig.md.

use std::fs::File;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsFd;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::thread::{Pid, move_into_link_name_space};

use super::flow_control::{FlowControl, SwitchCounts, Uplink};
use super::switch_program::{SERVER_NETWORK_OCTET, SWITCH_NETWORK_OCTET, SwitchProgram, get_interface_index};
use super::{CpuAssignment, Host, pin_thread, sockets};
use crate::cpu_time::find_tasks;

/// Every address of it is local to the players' host.
pub const PLAYER_NETWORK: &str = "10.64.0.0/16";
const PLAYER_IP: &str = "10.64.255.254";
/// Every interface has this address, so that the switch rewrites nothing.
const MAC: &str = "02:00:00:00:00:01";
const GATEWAY_IP: &str = "10.255.0.1";
/// The packets that wait for each link while the ring at its other end is full.
const QUEUE_LENGTH: usize = 16384;

/// For a server that polls its queue, the timer only covers a long turn.
const POLLED_TIMER_US: usize = 3000;
/// It is shorter if this many packets arrive sooner, because one poll gets at most about 200.
const POLLED_TIMER_PACKET_COUNT: usize = 130;
const MODERATED_TIMER_US: usize = 250;
/// The flow control polls the links from the players, so their timer must not.
const UPLINK_TIMER_US: usize = 500_000;
const MIN_SWITCH_TIMER_US: usize = 100;
/// The timer grows with the threads that share a core of the switch, so that waking them leaves time for packets.
const SWITCH_TIMER_US_PER_THREAD: usize = 33;

pub(super) fn get_server_ip(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, SERVER_NETWORK_OCTET, index as u8, 1)
}

/// Returns the switch's own address on the link from the players of server `index`.
fn get_switch_ip(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, SWITCH_NETWORK_OCTET, index as u8, 1)
}

/// Port `2 * i` of the switch leads to server `i`, and port `2 * i + 1` to the players of that server.
fn get_host(port: usize) -> Host {
    if port.is_multiple_of(2) { Host::Server(port / 2) } else { Host::Players }
}

/// Its namespaces are deleted on drop.
pub struct SwitchedNetwork {
    id: u16,
    cpus: CpuAssignment,
    flow_control: Option<FlowControl>,
}

impl SwitchedNetwork {
    pub(super) fn create(id: u16, cpus: &CpuAssignment) -> Result<Self> {
        let mut network = Self { id, cpus: cpus.clone(), flow_control: None };
        let (switch, players) = (network.get_switch_namespace(), network.get_namespace(Host::Players));
        for namespace in network.list_namespaces() {
            run_script(&format!("ip netns add {namespace}; ip -n {namespace} link set lo up"))?;
        }
        run_script(&format!(
            "ip netns exec {switch} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
             ip -n {players} route add local {PLAYER_NETWORK} dev lo"
        ))?;
        (0..network.count_ports()).try_for_each(|port| network.create_link(port))?;
        (0..cpus.servers.len()).try_for_each(|index| network.add_routes(index))?;
        let program = run_in_namespace(&switch, || SwitchProgram::attach(network.count_ports()))?;
        let uplinks = (0..cpus.servers.len()).map(|index| network.open_uplink(index)).collect::<Result<_>>()?;

        let thread_count = 3 * cpus.servers.len();
        let timer_us = (SWITCH_TIMER_US_PER_THREAD * thread_count.div_ceil(cpus.switch.len())).max(MIN_SWITCH_TIMER_US);
        for port in 0..network.count_ports() {
            let [host_end, switch_end] = network.get_interfaces(port);
            let [host_timer_us, switch_timer_us] =
                if port.is_multiple_of(2) { [POLLED_TIMER_US, timer_us] } else { [timer_us, UPLINK_TIMER_US] };
            set_receive_timer(&network.get_namespace(get_host(port)), &host_end, host_timer_us)?;
            set_receive_timer(&switch, &switch_end, switch_timer_us)?;
        }
        let port_names = (0..network.count_ports()).map(|port| network.get_interfaces(port)[1].clone()).collect();
        let interval = Duration::from_micros(timer_us as u64 / 2);
        network.flow_control = Some(FlowControl::start(program, port_names, uplinks, interval));
        Ok(network)
    }

    fn open_uplink(&self, index: usize) -> Result<Uplink> {
        let (socket, counter_file) = run_in_namespace(&self.get_switch_namespace(), || {
            Ok((UdpSocket::bind((get_switch_ip(index), 0))?, File::open("/proc/thread-self/net/dev")?))
        })?;
        let sender = run_in_namespace(&self.get_namespace(Host::Players), || Ok(UdpSocket::bind((PLAYER_IP, 0))?))?;
        sender.send_to(&[], socket.local_addr()?)?;
        socket.set_read_timeout(Some(Duration::from_secs(5)))?;
        socket.recv(&mut [0]).context("the switch received nothing from the players")?;
        Ok(Uplink { socket, counter_file, cpu: self.cpus.switch[index % self.cpus.switch.len()] })
    }

    fn create_link(&self, port: usize) -> Result<()> {
        let (switch, namespace) = (self.get_switch_namespace(), self.get_namespace(get_host(port)));
        let ([host_end, switch_end], index) = (self.get_interfaces(port), get_interface_index(port));
        let options = format!("address {MAC} numrxqueues 1 numtxqueues 1");
        run_script(&format!(
            "ip -n {switch} link add {switch_end} index {index} {options} \
             type veth peer name {host_end} {options} netns {namespace}"
        ))?;
        for (namespace, interface) in [(&namespace, host_end), (&switch, switch_end)] {
            // An XDP frame carries no checksum offload. With a qdisc, veth stops the sender where it would drop.
            run_script(&format!(
                "ip netns exec {namespace} sh -ec '
                 ip link set {interface} addrgenmode none; ip link set {interface} up
                 ip neighbor add {GATEWAY_IP} lladdr {MAC} dev {interface}
                 ethtool -K {interface} gro on tso off tx off
                 tc qdisc add dev {interface} root pfifo limit {QUEUE_LENGTH}'"
            ))?;
        }
        Ok(())
    }

    fn add_routes(&self, index: usize) -> Result<()> {
        let [server_end, server_port] = self.get_interfaces(2 * index);
        let [players_end, players_port] = self.get_interfaces(2 * index + 1);
        let [server, players] = [Host::Server(index), Host::Players].map(|host| self.get_namespace(host));
        let (switch, ip, table) = (self.get_switch_namespace(), get_server_ip(index), 1000 + index);
        let (gateway, switch_ip) = (format!("via {GATEWAY_IP} onlink dev"), get_switch_ip(index));
        run_script(&format!(
            "ip -n {server} address add {ip}/32 dev {server_end}
             ip -n {server} route add default {gateway} {server_end}
             ip -n {players} address add {PLAYER_IP}/32 dev {players_end}
             ip -n {players} route add {ip} {gateway} {players_end}
             ip -n {players} route add {switch_ip} {gateway} {players_end}
             ip -n {switch} address add {switch_ip}/32 dev {players_port}
             ip -n {switch} route add {ip} {gateway} {server_port}
             ip -n {switch} route add default {gateway} {players_port} table {table}
             ip -n {switch} rule add iif {server_port} preference 40000 table {table}"
        ))
    }

    /// Makes a server on sockets poll its receive queue, which is cheaper than the timer. Release 96f8036 and the
    /// relays thereby get what framelog sets up itself. A server on AF_XDP that does not poll gets a shorter timer.
    pub fn configure_polling(&self, index: usize, pid: u32, uses_xdp: bool, packets_per_s: usize) -> Result<()> {
        if !uses_xdp {
            sockets::enable_polling(pid)?;
        }
        let max_timer_us = if sockets::is_polling(pid)? { POLLED_TIMER_US } else { MODERATED_TIMER_US };
        let (namespace, [interface, _]) = (self.get_namespace(Host::Server(index)), self.get_interfaces(2 * index));
        set_receive_timer(
            &namespace,
            &interface,
            max_timer_us.min(POLLED_TIMER_PACKET_COUNT * 1_000_000 / packets_per_s),
        )
    }

    /// Pins all receive threads, and returns those of the servers. Call it once the servers have started, because
    /// attaching an XDP program may replace the threads.
    pub fn pin_receive_threads(&self) -> Result<Vec<u32>> {
        let (mut server_pids, mut switch_cpus) = (Vec::new(), self.cpus.switch.chunks(1).cycle());
        let mut pin_to_switch = |interface, priority| {
            pin_interface_threads(interface, switch_cpus.next().expect("the switch has a core"), priority)
        };
        let links = Vec::from_iter((0..self.count_ports()).map(|port| self.get_interfaces(port)));
        // The first threads share the cores of the flow control, which does their work. Forwarding precedes the players'
        // network stack.
        for [_, switch_end] in links.iter().skip(1).step_by(2).chain(links.iter().step_by(2)) {
            pin_to_switch(switch_end, 20)?;
        }
        for (links, server_cpus) in links.chunks(2).zip(&self.cpus.servers) {
            server_pids.extend(pin_interface_threads(&links[0][0], server_cpus, 10)?);
            pin_to_switch(&links[1][0], 10)?;
        }
        Ok(server_pids)
    }

    pub fn count_packets(&self) -> Result<SwitchCounts> {
        self.flow_control.as_ref().expect("`create` has started it").count_packets()
    }

    pub(super) fn get_namespace(&self, host: Host) -> String {
        match host {
            Host::Players => format!("framelog-{}-players", self.id),
            Host::Server(index) => format!("framelog-{}-server-{index}", self.id),
        }
    }

    fn get_switch_namespace(&self) -> String {
        format!("framelog-{}-switch", self.id)
    }

    fn list_namespaces(&self) -> Vec<String> {
        let hosts = (0..self.cpus.servers.len()).map(Host::Server).chain([Host::Players]);
        hosts.map(|host| self.get_namespace(host)).chain([self.get_switch_namespace()]).collect()
    }

    fn count_ports(&self) -> usize {
        2 * self.cpus.servers.len()
    }

    /// Returns the host's and the switch's end of a link. The names are short, so that thread names contain them.
    fn get_interfaces(&self, port: usize) -> [String; 2] {
        ["h", "s"].map(|end| format!("{end}{port:02x}{:04x}", self.id))
    }
}

impl Drop for SwitchedNetwork {
    fn drop(&mut self) {
        self.flow_control = None;
        // Deleting the links first is synchronous, so their threads are gone before the next rig starts.
        let switch = self.get_switch_namespace();
        for port in 0..self.count_ports() {
            _ = run_script(&format!("ip -n {switch} link set {} group 1", self.get_interfaces(port)[1]));
        }
        _ = run_script(&format!("ip -n {switch} link delete group 1"));
        self.list_namespaces().iter().for_each(|namespace| _ = run_script(&format!("ip netns delete {namespace}")));
    }
}

/// Returns the result of `function`, which runs in the network namespace `name`.
pub(super) fn run_in_namespace<T: Send>(name: &str, function: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let enter_and_run = || {
        move_into_link_name_space(File::open(format!("/run/netns/{name}"))?.as_fd(), None)?;
        function()
    };
    std::thread::scope(|scope| scope.spawn(enter_and_run).join().expect("`function` does not panic"))
}

fn set_receive_timer(namespace: &str, interface: &str, timer_us: usize) -> Result<()> {
    run_script(&format!(
        "ip netns exec {namespace} sh -ec 'cd /sys/class/net/{interface}
         echo 1 > threaded; echo 2000 > napi_defer_hard_irqs; echo {timer_us}000 > gro_flush_timeout'"
    ))
}

fn pin_interface_threads(interface: &str, cpus: &[usize], priority: u8) -> Result<Vec<u32>> {
    let pids = find_tasks(&[format!("napi/{interface}")]);
    ensure!(!pids.is_empty(), "interface {interface} has no NAPI thread, so its receive cost cannot be counted");
    for &pid in &pids {
        pin_thread(Pid::from_raw(pid as i32), cpus)?;
        run_script(&format!("chrt --fifo --pid {priority} {pid}"))?;
    }
    Ok(pids)
}

fn run_script(script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).output().context("cannot start sh")?;
    ensure!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
