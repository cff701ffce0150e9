//! Servers and devices, each in its own network namespace. The test's namespace routes between them.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use framelog_client::{Checkpoint, Request, RequestSource, SeatInput, SessionConfig, UdpSession};
use framelog_runner::{ApiClient, ChildProcess};

use super::services::{NameServer, synthesize_ip};
use crate::namespaces::{API_KEY, Namespace, run_script};
use crate::support::{PROGRAM, wait_until};

const DISABLE_DUPLICATE_ADDRESS_DETECTION: &str = "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad";

/// Returns a host without addresses on the networks `10.200.subnet.0/24` and `2001:db8:subnet::/64`.
fn attach_host(subnet: u8) -> Namespace {
    let host = Namespace::create();
    run_script(&format!(
        "echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding
         {DISABLE_DUPLICATE_ADDRESS_DETECTION}"
    ));
    host.run_script(DISABLE_DUPLICATE_ADDRESS_DETECTION);
    run_script(&format!(
        "ip link add link{subnet} type veth peer name uplink netns {}; ip link set link{subnet} up
         ip address add 10.200.{subnet}.2/24 dev link{subnet}; ip address add 2001:db8:{subnet}::2/64 dev link{subnet}",
        host.get_pid()
    ));
    host.run_script("ip link set uplink up; ip link set lo up");
    host
}

fn add_ipv4(host: &Namespace, subnet: u8) {
    host.run_script(&format!(
        "ip address add 10.200.{subnet}.1/24 dev uplink; ip route replace default via 10.200.{subnet}.2"
    ));
}

fn add_ipv6(host: &Namespace, subnet: u8) {
    host.run_script(&format!(
        "ip address add 2001:db8:{subnet}::1/64 dev uplink; ip route replace default via 2001:db8:{subnet}::2"
    ));
}

pub struct Server {
    pub api: ApiClient,
    pub address: SocketAddrV4,
    pub process: Option<ChildProcess>,
    host: Namespace,
    id: u8,
}

impl Server {
    /// Starts three servers. In `flags`, `IPV4` and `IPV6` stand for each server's addresses.
    pub fn start_cluster(flags: &str) -> [Self; 3] {
        let servers = [0, 1, 2].map(|id| {
            let (host, api) = (attach_host(id), ApiClient::new(([10, 200, id, 1], 7900).into(), API_KEY));
            add_ipv4(&host, id);
            add_ipv6(&host, id);
            // Neither advertised address is the one that the kernel would choose as a source.
            host.run_script(&format!("ip address add 2001:db8:{id}::10/64 dev uplink preferred_lft 0"));
            let address = SocketAddrV4::new(Ipv4Addr::new(10, 200, id, 10), 7700);
            let mut server = Self { api, address, process: None, host, id };
            server.start(flags);
            server
        });
        Self::wait_until_ready(&servers, || {});
        servers
    }

    pub fn wait_until_ready(servers: &[Self], mut run_step: impl FnMut()) {
        wait_until("the servers are ready", || {
            run_step();
            servers.iter().all(|server| server.api.is_ready())
        });
    }

    pub fn start(&mut self, flags: &str) {
        let Self { id, address, .. } = *self;
        self.host.run_script(&format!("ip address replace {}/24 dev uplink", address.ip()));
        let flags = format!(
            "serve --id={id} --zone={id} --data-directory={id} --api-listen=10.200.{id}.1:7900 \
             --peer-listen=10.200.{id}.1:7800 --seeds=10.200.0.1:7800,10.200.1.1:7800 {}",
            flags.replace("IPV4", &address.to_string()).replace("IPV6", &format!("[2001:db8:{id}::10]:7700"))
        );
        let mut command = self.host.build_command(PROGRAM, &flags);
        command.env("RUST_LOG", "error");
        if flags.contains("--cluster-secret") {
            command.env_remove("FRAMELOG_CLUSTER_SECRET");
        }
        self.process = Some(ChildProcess::spawn(command, &[]).unwrap());
    }

    pub fn restart_with_new_address(&mut self, flags: &str) {
        self.process = None;
        self.host.run_script(&format!("ip address delete {}/24 dev uplink", self.address.ip()));
        self.address.set_ip(Ipv4Addr::from_bits(self.address.ip().to_bits() + 1));
        self.start(flags);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Network {
    Ipv4,
    Ipv6,
    Nat64,
}

pub struct Device {
    pub host: Namespace,
    pub name_server: NameServer,
    subnet: u8,
}

impl Device {
    pub fn attach(index: usize, network: Network) -> Self {
        let subnet = 10 + index as u8;
        let host = attach_host(subnet);
        let device = Self { name_server: host.run_inside(NameServer::start), host, subnet };
        device.set_network(network);
        device
    }

    pub fn set_network(&self, network: Network) {
        self.host.run_script("ip address flush dev uplink scope global; ip -6 route flush default");
        let record = ("ipv4only.arpa", synthesize_ip(Ipv4Addr::new(192, 0, 0, 170)).into());
        self.name_server.set_records(Some(Vec::from_iter((network == Network::Nat64).then_some(record))));
        match network {
            Network::Ipv4 => add_ipv4(&self.host, self.subnet),
            Network::Ipv6 | Network::Nat64 => add_ipv6(&self.host, self.subnet),
        }
    }

    pub fn launch_app(&self, token: &str, checkpoint: Option<&Checkpoint>, config: SessionConfig) -> App<'_> {
        let session = self.host.run_inside(|| match checkpoint {
            Some(checkpoint) => UdpSession::resume(token, checkpoint, config),
            None => UdpSession::connect(token, config),
        });
        App { device: self, session: session.unwrap(), longest_advance: Duration::ZERO, frozen_count: 0 }
    }
}

/// Each seat's input in each confirmed frame.
pub type Frames = Vec<Vec<Option<Vec<u8>>>>;

pub struct App<'a> {
    device: &'a Device,
    pub session: UdpSession,
    pub longest_advance: Duration,
    pub frozen_count: u32,
}

impl App<'_> {
    /// Extends `frames` and checks against it. Returns the newest frame that this call confirms with a local input.
    pub fn play(&mut self, frames: &mut Frames) -> Option<usize> {
        let seat = self.session.get_local_seats().iter().next().unwrap();
        self.session.add_local_input(seat, &[frames.len() as u8]).unwrap();
        let start = Instant::now();
        self.frozen_count += u32::from(self.device.host.run_inside(|| self.session.advance()).is_frozen);
        self.longest_advance = self.longest_advance.max(start.elapsed());
        let mut played_frame = None;
        while let Some(request) = self.session.poll_request() {
            let Request::ConfirmFrame { frame, inputs, .. } = request else { continue };
            let slots = Vec::from_iter((0..inputs.get_seat_count()).map(|seat| match inputs.get_input(seat) {
                SeatInput::Input(bytes) => Some(bytes.to_vec()),
                SeatInput::Missed(_) => None,
            }));
            played_frame = slots[seat].as_ref().map(|_| frame as usize).or(played_frame);
            match frames.get(frame as usize) {
                Some(expected) => assert_eq!(&slots, expected, "frame {frame}"),
                None => frames.push(slots),
            }
        }
        played_frame
    }
}
