//! The busy-poll options of UDP sockets, and access to those of a server process.
#![allow(unsafe_code, reason = "rustix lacks these socket options")]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result};
use rustix::net::{ipproto, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

const SERVER_POLL_BUDGET: i32 = 256;

/// Returns duplicates of the UDP sockets of the child process `pid`.
fn list_udp_sockets(pid: u32) -> Result<Vec<OwnedFd>> {
    let process = pidfd_open(Pid::from_raw(pid as i32).context("pid is 0")?, PidfdFlags::empty())?;
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // A descriptor can close after it was listed.
    let descriptors = numbers.filter_map(|number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok());
    let sockets = Vec::from_iter(descriptors.filter(|file| sockopt::socket_protocol(file) == Ok(Some(ipproto::UDP))));
    anyhow::ensure!(!sockets.is_empty(), "cannot access a UDP socket of server process {pid}");
    Ok(sockets)
}

/// Makes a read of the empty `socket` poll its receive queue, for up to `budget` packets at a time.
pub fn set_polling_options(socket: &impl AsRawFd, budget: i32) -> Result<()> {
    for (name, value) in [(libc::SO_BUSY_POLL, 1), (libc::SO_PREFER_BUSY_POLL, 1), (libc::SO_BUSY_POLL_BUDGET, budget)]
    {
        // SAFETY: the pointer and the length describe `value`, which the kernel only reads.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, (&raw const value).cast(), 4) } < 0 {
            return Err(io::Error::last_os_error()).context("cannot enable busy polling");
        }
    }
    Ok(())
}

pub fn enable_polling(pid: u32) -> Result<()> {
    list_udp_sockets(pid)?.iter().try_for_each(|socket| set_polling_options(socket, SERVER_POLL_BUDGET))
}

pub fn is_polling(pid: u32) -> Result<bool> {
    Ok(list_udp_sockets(pid)?.iter().any(|socket| {
        let (mut value, mut length) = (0_i32, 4);
        let pointer = (&raw mut value).cast();
        // SAFETY: `pointer` and `length` describe `value`.
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_BUSY_POLL, pointer, &mut length) };
        value > 0
    }))
}
