//! Binds the UDP ports of a server's threads, on the configured back end.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use framelog_net::{
    BatchedUdpSocket, DatagramSocket, XdpMode, XdpSockets, attach_xdp_sockets, has_several_source_addresses,
};

use crate::capacity::PacketPath;
use crate::{IoBackend, IoFactory, ServerConfig, SocketRole};

const MIN_RECEIVE_BUFFER_BYTES: usize = 2 << 20;

pub(crate) fn offset_port(mut address: SocketAddr, thread_index: u16) -> SocketAddr {
    address.set_port(address.port().wrapping_add(thread_index));
    address
}

fn bind_udp_socket(flag: &str, address: SocketAddr) -> Result<BatchedUdpSocket> {
    let socket =
        BatchedUdpSocket::bind(address).with_context(|| format!("cannot bind UDP address {address} of --{flag}"))?;
    let buffer_bytes = socket.get_receive_buffer_bytes()?;
    if buffer_bytes < MIN_RECEIVE_BUFFER_BYTES && !address.ip().is_loopback() {
        tracing::warn!(%address, buffer_bytes, "the receive buffer overflows under load: set net.core.rmem_max to 8388608");
    }
    Ok(socket)
}

/// Returns one socket for each thread, on consecutive ports from that of `address`.
fn bind_ports(flag: &str, address: SocketAddr, thread_count: u16) -> Result<Vec<BatchedUdpSocket>> {
    let bind_port = |thread_index| bind_udp_socket(flag, offset_port(address, thread_index));
    let mut sockets = (0..thread_count).map(bind_port).collect::<Result<Vec<_>>>()?;
    match sockets.iter_mut().try_fold(None, |_, socket| socket.enable_queue_polling()) {
        Ok(None) => {}
        Ok(Some(interrupt_delay)) => tracing::info!(%address, ?interrupt_delay, "the threads poll the receive queues"),
        Err(error) => tracing::warn!(
            %address,
            %error,
            "cannot poll the receive queues without CAP_NET_ADMIN, so datagrams wait for the interface's gro_flush_timeout"
        ),
    }
    Ok(sockets)
}

fn attach_xdp(
    kernel_sockets: Vec<BatchedUdpSocket>,
    thread_count: u16,
) -> Result<(Vec<Box<dyn DatagramSocket>>, PacketPath)> {
    let is_polling = kernel_sockets.iter().all(BatchedUdpSocket::is_polling);
    let XdpSockets { sockets, mode, fallback_cause, queue_count } =
        attach_xdp_sockets(kernel_sockets).context("cannot use --io xdp on the address of --listen")?;
    match fallback_cause {
        None => tracing::info!(%mode, queue_count, "using AF_XDP"),
        Some(cause) => tracing::warn!(%mode, queue_count, %cause, "using AF_XDP in a slower mode"),
    }
    // The queues beyond the thread count are not polled.
    let is_polled = mode == XdpMode::Native && is_polling && queue_count <= thread_count.into();
    let path = if is_polled { PacketPath::PolledXdp } else { PacketPath::Other };
    Ok((sockets.into_iter().map(|socket| Box::new(socket) as _).collect(), path))
}

/// The client and the peer socket of one thread.
pub(crate) type ThreadSockets = [Box<dyn DatagramSocket>; 2];

pub(crate) fn bind_sockets(
    config: &ServerConfig,
    io_factory: &dyn IoFactory,
) -> Result<(Vec<ThreadSockets>, PacketPath)> {
    let mut kernel_sockets = bind_ports("listen", config.client_listen_address, config.thread_count)?;
    // A sandbox may forbid listing the addresses. Choosing the source is always correct, and only costs time.
    let (listen_ip, advertised_ip) =
        (config.client_listen_address.ip(), config.client_advertised_address.get_primary().ip());
    if has_several_source_addresses(listen_ip, advertised_ip).unwrap_or(true) {
        kernel_sockets.iter_mut().try_for_each(BatchedUdpSocket::enable_reply_sources)?;
    }
    kernel_sockets.extend(bind_ports("peer-listen", config.peer_listen_address, config.thread_count)?);
    let (mut sockets, mut path) = (Vec::new(), PacketPath::Other);
    if config.io_backend == IoBackend::Xdp {
        // Peer sockets use AF_XDP only if they share the players' IP address.
        let moved_sockets = kernel_sockets.extract_if(.., |socket| socket.get_local_address().ip() == listen_ip);
        (sockets, path) = attach_xdp(moved_sockets.collect(), config.thread_count)?;
    }
    sockets.extend(kernel_sockets.into_iter().map(|socket| Box::new(socket) as _));
    let peer_sockets = sockets.split_off(config.thread_count.into());
    let wrap_sockets = |(thread_index, (client_socket, peer_socket))| {
        [
            io_factory.wrap_socket(thread_index, SocketRole::Client, client_socket),
            io_factory.wrap_socket(thread_index, SocketRole::Peer, peer_socket),
        ]
    };
    Ok(((0..).zip(sockets.into_iter().zip(peer_sockets)).map(wrap_sockets).collect(), path))
}
