//! Reads a datagram together with the time for which it has waited in the socket, where the system records that.

#[cfg(not(unix))]
pub(super) use portable::*;
#[cfg(unix)]
pub(super) use unix::*;

#[cfg(unix)]
mod unix {
    use std::io::{self, ErrorKind, IoSliceMut};
    use std::net::{SocketAddr, UdpSocket};
    use std::os::fd::AsRawFd;
    use std::time::{Duration, UNIX_EPOCH};

    use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
    use nix::sys::time::TimeValLike;

    /// Space for one control message, with the alignment of its header.
    #[repr(align(8))]
    struct ControlBuffer([u8; 64]);

    pub fn enable_timestamps(socket: &UdpSocket) -> io::Result<()> {
        Ok(setsockopt(socket, sockopt::ReceiveTimestamp, &true)?)
    }

    #[expect(clippy::disallowed_methods, reason = "the timestamp is on the wall clock, and only a display uses it")]
    pub fn receive_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr, Duration)> {
        let (mut slices, mut control) = ([IoSliceMut::new(buffer)], ControlBuffer([0; _]));
        let message =
            recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut slices, Some(&mut control.0), MsgFlags::empty())?;
        let source = message.address.and_then(|address| {
            let ipv4_source = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
            ipv4_source.or_else(|| address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
        });
        let queue_delay = message.cmsgs()?.find_map(|control_message| match control_message {
            ControlMessageOwned::ScmTimestamp(time) => {
                (UNIX_EPOCH + Duration::from_micros(time.num_microseconds().try_into().ok()?)).elapsed().ok()
            }
            _ => None,
        });
        Ok((message.bytes, source.ok_or(ErrorKind::InvalidData)?, queue_delay.unwrap_or_default()))
    }
}

#[cfg(not(unix))]
mod portable {
    use std::io;
    use std::net::{SocketAddr, UdpSocket};
    use std::time::Duration;

    pub fn enable_timestamps(_: &UdpSocket) -> io::Result<()> {
        Ok(())
    }

    pub fn receive_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr, Duration)> {
        socket.recv_from(buffer).map(|(byte_count, source)| (byte_count, source, Duration::ZERO))
    }
}
