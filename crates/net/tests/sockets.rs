//! Both back ends against ordinary kernel sockets, which also verify the checksums that AF_XDP computes.

use std::collections::BTreeSet;
use std::io::Read;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_net::{
    BatchedUdpSocket, DatagramSocket, Notifier, PacketSender, XdpError, XdpMode, XdpSocket, attach_xdp_sockets,
};
use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use socket2::Socket;

const TIMEOUT: Duration = Duration::from_secs(10);
const INTERRUPT_DELAY: Duration = Duration::from_millis(100);
const MODES: [XdpMode; 3] = [XdpMode::Native, XdpMode::Generic, XdpMode::SendOnly];

fn bind_client(ip: IpAddr) -> UdpSocket {
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

fn receive_datagrams(server: &mut dyn DatagramSocket, count: usize) -> DatagramQueue {
    let (notifier, mut datagrams, start) = (Notifier::new().unwrap(), DatagramQueue::default(), Instant::now());
    while datagrams.len() < count {
        assert!(start.elapsed() < TIMEOUT, "received {} of {count} datagrams", datagrams.len());
        let timeout = server.get_next_deadline().map_or(TIMEOUT, |deadline| deadline - Instant::now());
        notifier.wait_for_input(&[server], timeout).unwrap();
        server.receive(&mut |source, payload| datagrams.push(source, payload)).unwrap();
    }
    datagrams
}

/// Sends a datagram of `payload_bytes` from each client, echoes them all, and compares the replies.
fn check_echo(server: &mut dyn DatagramSocket, address: SocketAddr, clients: &[UdpSocket], payload_bytes: usize) {
    let build_payload =
        |client_index| (0..payload_bytes).map(|index| (index * 7 + client_index) as u8).collect::<Vec<_>>();
    for (client_index, client) in clients.iter().enumerate() {
        client.send_to(&build_payload(client_index), address).unwrap();
    }
    let datagrams = receive_datagrams(server, clients.len());
    assert_eq!(server.send(&datagrams), 0);
    for (client_index, client) in clients.iter().enumerate() {
        let mut buffer = [0; 2048];
        let (byte_count, source) = client.recv_from(&mut buffer).unwrap();
        assert_eq!((&buffer[..byte_count], source), (&build_payload(client_index)[..], address));
    }
}

#[test]
fn udp_socket_echoes_more_than_one_batch_and_drops_oversized_datagrams() {
    for ip in ["127.0.0.1", "::1"].map(|ip| ip.parse().unwrap()) {
        if UdpSocket::bind((ip, 0)).is_err() {
            eprintln!("this host has no {ip}");
            continue;
        }
        let mut server = BatchedUdpSocket::bind(SocketAddr::new(ip, 0)).unwrap();
        let (address, clients) = (server.get_local_address(), [(); 80].map(|()| bind_client(ip)));
        clients[0].send_to(&[0; MAX_DATAGRAM_BYTES + 1], address).unwrap();
        for payload_bytes in [1, 77, MAX_DATAGRAM_BYTES] {
            check_echo(&mut server, address, &clients, payload_bytes);
        }
    }
}

#[test]
fn an_invalid_destination_costs_only_its_own_datagram() {
    let [mut sender, mut receiver] = [(); 2].map(|()| BatchedUdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
    let mut datagrams = DatagramQueue::default();
    datagrams.push(receiver.get_local_address(), b"first");
    datagrams.push("127.0.0.1:0".parse().unwrap(), b"port 0 is invalid");
    datagrams.push(receiver.get_local_address(), b"last");
    assert_eq!(sender.send(&datagrams), 1);
    let received = receive_datagrams(&mut receiver, 2);
    assert_eq!(received.iter().map(|(_, payload)| payload).collect::<Vec<_>>(), [&b"first"[..], b"last"]);
}

#[test]
fn xdp_refuses_an_address_that_is_not_on_an_ethernet_interface() {
    let error =
        attach_xdp_sockets(vec![BatchedUdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap()]).err().unwrap();
    assert!(error.to_string().ends_with("but 127.0.0.1 is not one"), "{error}");
}

fn run_command(program: &str, arguments: &str) {
    let status = Command::new(program).args(arguments.split_whitespace()).status().unwrap();
    assert!(status.success(), "{program} {arguments} failed");
}

fn run_ip_commands(commands: &str) {
    commands.split(';').for_each(|command| run_command("ip", command));
}

/// Moves this thread to a new network namespace with a four-queue veth interface of MTU 9001, and returns the result of
/// `create_clients`, which runs in the namespace at the other end. That end is also the gateway to its own loopback
/// addresses. For [`XdpMode::Generic`] it has more transmit queues than the driver accepts beside an XDP program.
fn create_network<T: Send>(mode: XdpMode, create_clients: impl FnOnce() -> T + Send) -> T {
    let queue_count = if mode == XdpMode::Generic { 5 } else { 4 };
    unshare(CloneFlags::CLONE_NEWNET).expect("creating a network namespace needs root");
    let thread_path = std::fs::read_link("/proc/thread-self").unwrap();
    let thread_id = thread_path.file_name().unwrap().display().to_string();
    let configure_clients = || {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        run_ip_commands(&format!(
            "link add client mtu 9001 numrxqueues 4 numtxqueues {queue_count} type veth peer name server mtu 9001 numrxqueues 4 numtxqueues 4 netns {thread_id};
             address add 192.0.2.2/24 dev client; address add 2001:db8::2/64 dev client nodad; link set client up;
             address add 198.51.100.1/32 dev lo; address add 2001:db8:1::1/128 dev lo nodad; link set lo up"
        ));
        create_clients()
    };
    let clients = std::thread::scope(|scope| scope.spawn(configure_clients).join().unwrap());
    run_ip_commands(
        "address add 192.0.2.1/24 dev server; address add 192.0.2.3/24 dev server; address add 2001:db8::1/64 dev server nodad;
         address add 2001:db8::3/64 dev server nodad; link set server up; link set lo up;
         route add 198.51.100.0/24 via 192.0.2.2; route add 2001:db8:1::/64 via 2001:db8::2",
    );
    clients
}

/// Asserts that the sockets get `mode`. For [`XdpMode::SendOnly`] the attaching thread may not load a program.
fn attach_sockets(mode: XdpMode, sockets: Vec<BatchedUdpSocket>) -> Result<Vec<XdpSocket>, XdpError> {
    let attach = || {
        if mode == XdpMode::SendOnly {
            let mut sets = capabilities(None).unwrap();
            sets.effective -= CapabilitySet::BPF | CapabilitySet::SYS_ADMIN;
            set_capabilities(None, sets).unwrap();
        }
        attach_xdp_sockets(sockets)
    };
    let attached = std::thread::scope(|scope| scope.spawn(attach).join().unwrap())?;
    assert_eq!((attached.mode, attached.fallback_cause.is_none()), (mode, mode == XdpMode::Native));
    Ok(attached.sockets)
}

fn attach_ports(mode: XdpMode, ip: IpAddr, ports: &[u16]) -> Result<Vec<XdpSocket>, XdpError> {
    attach_sockets(mode, ports.iter().map(|&port| BatchedUdpSocket::bind((ip, port).into()).unwrap()).collect())
}

/// Returns how many datagrams of one echo bypass the kernel.
fn count_bypassed_directions(mode: XdpMode) -> u64 {
    if mode == XdpMode::SendOnly { 1 } else { 2 }
}

fn check_xdp(mode: XdpMode, [server_ip, other_server_ip, client_ip, routed_client_ip]: [IpAddr; 4]) {
    let create_clients =
        || (0..40).map(|index| bind_client([client_ip, routed_client_ip][index % 2])).collect::<Vec<_>>();
    let clients = create_network(mode, create_clients);
    let mut servers = attach_ports(mode, server_ip, &[7700, 7701]).unwrap();
    for server in &mut servers {
        let (address, start) = (server.get_local_address(), Instant::now());
        // Every size, until the buffers have been reused and whole rounds bypass the kernel on all queues.
        let (mut payload_bytes, mut bypassed_round_count) = (0, 0);
        while bypassed_round_count < MAX_DATAGRAM_BYTES {
            assert!(start.elapsed() < 3 * TIMEOUT, "only {bypassed_round_count} rounds bypassed the kernel");
            payload_bytes = payload_bytes % MAX_DATAGRAM_BYTES + 1;
            let bypassed_count = server.count_bypassed_datagrams();
            check_echo(server, address, &clients, payload_bytes);
            let expected_count = bypassed_count + count_bypassed_directions(mode) * clients.len() as u64;
            bypassed_round_count += usize::from(server.count_bypassed_datagrams() == expected_count);
        }
        check_echo(server, address, &[bind_client(server_ip)], 10);
        for oversized_bytes in [MAX_DATAGRAM_BYTES + 1, 3000, 8900] {
            clients[0].send_to(&vec![0; oversized_bytes], address).unwrap();
            check_echo(server, address, &clients, 10);
        }
    }
    for address in [(server_ip, 7702), (other_server_ip, 7700)].map(SocketAddr::from) {
        check_echo(&mut BatchedUdpSocket::bind(address).unwrap(), address, &clients, 10);
    }
    assert!(matches!(attach_ports(mode, server_ip, &[7800]), Err(XdpError::InterfaceBusy { .. })));
    drop(servers);
    let mut restarted_server = attach_ports(mode, server_ip, &[7703]).unwrap().remove(0);
    check_echo(&mut restarted_server, (server_ip, 7703).into(), &clients, 10);
}

#[test]
#[ignore = "needs root and iproute2"]
fn xdp_takes_only_its_own_ipv4_ports_on_all_queues() {
    for mode in MODES {
        check_xdp(mode, ["192.0.2.1", "192.0.2.3", "192.0.2.2", "198.51.100.1"].map(|ip| ip.parse().unwrap()));
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn xdp_takes_only_its_own_ipv6_ports_on_all_queues() {
    for mode in MODES {
        check_xdp(mode, ["2001:db8::1", "2001:db8::3", "2001:db8::2", "2001:db8:1::1"].map(|ip| ip.parse().unwrap()));
    }
}

/// Echoes until a round bypasses the kernel as far as `mode` allows, so that the next hop has just been cached.
fn wait_until_bypassed(mode: XdpMode, server: &mut XdpSocket, clients: &[UdpSocket]) {
    let (address, start) = (server.get_local_address(), Instant::now());
    loop {
        assert!(start.elapsed() < TIMEOUT, "no round bypassed the kernel");
        let bypassed_count = server.count_bypassed_datagrams();
        check_echo(server, address, clients, 10);
        if server.count_bypassed_datagrams() - bypassed_count == count_bypassed_directions(mode) * clients.len() as u64
        {
            return;
        }
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn xdp_follows_a_changed_neighbor_or_route_before_the_next_refresh() {
    // Each change leads to a link-layer address that nobody has.
    for change in [
        "neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev server",
        "route replace 198.51.100.0/24 via 192.0.2.9",
    ] {
        let clients = create_network(XdpMode::Native, || [bind_client([198, 51, 100, 1].into())]);
        run_ip_commands("neighbor add 192.0.2.9 lladdr 02:00:00:00:00:09 dev server");
        let mut server = attach_ports(XdpMode::Native, [192, 0, 2, 1].into(), &[7700]).unwrap().remove(0);
        wait_until_bypassed(XdpMode::Native, &mut server, &clients);
        run_ip_commands(change);
        let mut datagrams = DatagramQueue::default();
        datagrams.push(clients[0].local_addr().unwrap(), b"probe");
        clients[0].set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        let has_changed = (0..100).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            server.send(&datagrams);
            clients[0].recv(&mut [0; 16]).is_err()
        });
        assert!(has_changed, "the old next hop was used for 1 s after `ip {change}`");
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn xdp_sends_from_the_new_mac_address_of_its_interface() {
    let (clients, mut packet_socket) = create_network(XdpMode::Native, || {
        let protocol = i32::from((libc::ETH_P_IP as u16).to_be());
        let packet_socket = Socket::new(libc::AF_PACKET.into(), libc::SOCK_RAW.into(), Some(protocol.into())).unwrap();
        ([bind_client([192, 0, 2, 2].into())], packet_socket)
    });
    packet_socket.set_nonblocking(true).unwrap();
    let mut server = attach_ports(XdpMode::Native, [192, 0, 2, 1].into(), &[7700]).unwrap().remove(0);
    wait_until_bypassed(XdpMode::Native, &mut server, &clients);
    run_ip_commands("link set server address 02:00:00:00:00:99");
    let (address, start, mut header) = (server.get_local_address(), Instant::now(), [0; 14]);
    loop {
        let bypassed_count = server.count_bypassed_datagrams();
        while packet_socket.read(&mut header).is_ok() {}
        check_echo(&mut server, address, &clients, 10);
        packet_socket.read_exact(&mut header).unwrap();
        if server.count_bypassed_datagrams() == bypassed_count + 2 && header[6..12] == [2, 0, 0, 0, 0, 0x99] {
            break;
        }
        assert!(start.elapsed() < Duration::from_secs(2), "no frame with the new source address bypassed the kernel");
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_flooded_xdp_port_does_not_starve_another() {
    for mode in MODES {
        let clients = create_network(mode, || [(); 40].map(|()| bind_client([192, 0, 2, 2].into())));
        let mut servers = attach_ports(mode, [192, 0, 2, 1].into(), &[7700, 7701]).unwrap();
        let addresses = [0, 1].map(|index| servers[index].get_local_address());
        check_echo(&mut servers[1], addresses[1], &clients, 10);
        for client in clients.iter().cycle().take(60_000) {
            client.send_to(b"flood", addresses[0]).unwrap();
        }
        check_echo(&mut servers[1], addresses[1], &clients, 10);
    }
}

/// Gives the server's interface NAPI queues whose interrupts are deferred for `INTERRUPT_DELAY`.
fn defer_interrupts() {
    run_command("ethtool", "-K server gro on");
    std::fs::write("/sys/class/net/server/gro_flush_timeout", INTERRUPT_DELAY.as_nanos().to_string()).unwrap();
    std::fs::write("/sys/class/net/server/napi_defer_hard_irqs", "1000").unwrap();
}

/// Makes `/sys` show the interfaces of this thread's network namespace, to this thread only.
fn mount_sysfs() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>).unwrap();
    mount(Some("sysfs"), "/sys", Some("sysfs"), MsFlags::empty(), None::<&str>).unwrap();
}

/// Returns the number of packets that the kernel has taken from receive queues in polls of this network namespace.
fn count_polled_packets() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/net/netstat").unwrap();
    let mut lines = text.lines().map(|line| line.split(' '));
    let mut counters = lines.next().unwrap().zip(lines.next().unwrap());
    counters.find(|(name, _)| *name == "BusyPollRxPackets").unwrap().1.parse().unwrap()
}

#[test]
#[ignore = "needs root, iproute2 and ethtool"]
fn sockets_poll_their_queues_only_if_the_interface_defers_interrupts() {
    for mode in MODES.map(Some).into_iter().chain([None]) {
        let network_mode = mode.unwrap_or(XdpMode::Native);
        // A flow stays on one queue, and the sender's segmentation offload would let it bypass the queues.
        let (clients, client_namespace) = create_network(network_mode, || {
            run_command("ethtool", "-K client tso off tx-udp-segmentation off");
            let clients = [(); 60].map(|()| bind_client([192, 0, 2, 2].into()));
            (clients, std::fs::File::open("/proc/thread-self/ns/net").unwrap())
        });
        let mut socket = BatchedUdpSocket::bind(([192, 0, 2, 1], 7700).into()).unwrap();
        let address = socket.get_local_address();
        mount_sysfs();
        assert!(socket.enable_queue_polling().unwrap().is_none() && socket.get_next_deadline().is_none());
        defer_interrupts();
        assert_eq!(socket.enable_queue_polling().unwrap(), Some(INTERRUPT_DELAY));
        let mut server: Box<dyn DatagramSocket> = match mode {
            None => Box::new(socket),
            Some(mode) => {
                let mut server = attach_sockets(mode, vec![socket]).unwrap().remove(0);
                // veth delivers the packets of a surplus transmit queue without a receive queue, which no card does.
                let remove_surplus_queue = || {
                    setns(&client_namespace, CloneFlags::CLONE_NEWNET).unwrap();
                    run_command("ethtool", "-L client tx 4");
                };
                if mode == XdpMode::Generic {
                    std::thread::scope(|scope| scope.spawn(remove_surplus_queue).join().unwrap());
                }
                wait_until_bypassed(mode, &mut server, &clients);
                Box::new(server)
            }
        };
        let (polled_count, start) = (count_polled_packets(), Instant::now());
        while count_polled_packets() < polled_count + 10 {
            assert!(start.elapsed() < 3 * TIMEOUT, "{mode:?} does not poll");
            check_echo(&mut *server, address, &clients, 10);
        }
    }
}

#[test]
#[ignore = "needs root, iproute2 and transparent huge pages"]
fn xdp_packet_memory_has_huge_pages_in_a_process_that_disabled_them() {
    let _client = create_network(XdpMode::Native, || bind_client([192, 0, 2, 2].into()));
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let _servers = attach_ports(XdpMode::Native, [192, 0, 2, 1].into(), &[7700]).unwrap();
    let statistics = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let huge_page_size = statistics.lines().find_map(|line| line.strip_prefix("AnonHugePages:")).unwrap();
    assert_ne!(huge_page_size.trim(), "0 kB");
}

#[test]
fn a_notification_ends_exactly_one_wait() {
    let (notifier, short_timeout) = (Notifier::new().unwrap(), Duration::from_millis(5));
    let measure_wait = |timeout| {
        let start = Instant::now();
        notifier.wait_for_input(&[], timeout).unwrap();
        start.elapsed()
    };
    notifier.notify();
    assert!(measure_wait(TIMEOUT) < TIMEOUT);
    assert!(measure_wait(short_timeout) >= short_timeout);
}

#[test]
#[ignore = "needs root and iproute2"]
fn packet_sender_sends_from_any_local_address_once_the_next_hop_is_resolved() {
    let receiver = create_network(XdpMode::Native, || bind_client([198, 51, 100, 1].into()));
    let (destination, source_ip) = (receiver.local_addr().unwrap(), IpAddr::from([192, 0, 2, 1]));
    assert!(PacketSender::open(source_ip, destination.ip()).unwrap().is_none());
    assert!(PacketSender::open(source_ip, [192, 0, 2, 3].into()).unwrap().is_none());
    let mut buffer = [0; 2048];
    bind_client(source_ip).send_to(b"resolves the gateway", destination).unwrap();
    receiver.recv(&mut buffer).unwrap();

    let mut sender = PacketSender::open(source_ip, destination.ip()).unwrap().unwrap();
    // More than one batch.
    let datagrams =
        (0..70).map(|index| (SocketAddr::from(([192, 0, 2, 100 + index], 5000)), vec![index; index.into()]));
    datagrams.clone().for_each(|(source, payload)| sender.queue_datagram(source, destination, &payload));
    sender.flush();
    let receive_datagram = |_| {
        let (byte_count, source) = receiver.recv_from(&mut buffer).unwrap();
        (source, buffer[..byte_count].to_vec())
    };
    assert_eq!(BTreeSet::from_iter(datagrams.clone().map(receive_datagram)), datagrams.collect());
}
