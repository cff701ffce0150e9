//! Batched, non-blocking datagram I/O for Linux.

mod bind;
mod polling;
mod reply_source;
mod socket;
mod udp;
mod wait;
mod xdp;

pub use bind::{bind_tcp_listener, bind_udp_socket};
pub use reply_source::has_several_source_addresses;
pub use socket::{DatagramSocket, RECEIVE_BATCH_SIZE};
pub use udp::BatchedUdpSocket;
pub use wait::{Notifier, request_short_time_slice, set_timer_slack};
pub use xdp::{PacketSender, XdpError, XdpMode, XdpSocket, XdpSockets, attach_xdp_sockets};
