//! The switch's XDP program, and the counters that it shares with user space.
//!
//! It redirects a packet as a bare frame, which is what a card delivers. A redirected frame is lost if veth's ring of
//! 256 is full. So while the ring may be full, the program leaves the packet to the kernel's forwarding, which queues it.
//! The flow control keeps that from happening to the players' packets.
#![allow(unsafe_code, reason = "the BPF system call and its shared memory")]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result, anyhow};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// The second octet of the servers' addresses. The third is the server's index.
pub const SERVER_NETWORK_OCTET: u8 = 200;
const MAX_PORT_COUNT: usize = 128;
const FIRST_INTERFACE_INDEX: usize = 100;
/// The second octet of the switch's own addresses.
pub const SWITCH_NETWORK_OCTET: u8 = 254;
/// The ring frees its 256 slots in batches of 16, and several cores can pass the check at once.
pub const MAX_SERVER_FRAME_COUNT: u64 = 232;
/// Redirected frames enter the ring at the end of a poll of 64 packets, after those of it that the kernel forwards.
const MAX_PLAYERS_FRAME_COUNT: u64 = MAX_SERVER_FRAME_COUNT - 64;

const BPF_MAP_CREATE: i32 = 0;
const BPF_PROG_LOAD: i32 = 5;
const BPF_LINK_CREATE: i32 = 28;
const BPF_MAP_TYPE_ARRAY: u32 = 2;
const BPF_F_MMAPABLE: u32 = 1 << 10;
const BPF_PROG_TYPE_XDP: u32 = 6;
const BPF_XDP: u32 = 37;
const BPF_PSEUDO_MAP_VALUE: u8 = 2;

/// The packets for one port of the switch.
#[repr(C, align(32))]
pub struct PortCounters {
    pub sent_count: AtomicU64,
    /// Those that were left to the kernel's forwarding.
    pub queued_count: AtomicU64,
    /// Those that have left the host's ring. User space writes it.
    pub consumed_count: AtomicU64,
}

type Counters = [PortCounters; MAX_PORT_COUNT];

pub fn get_interface_index(port: usize) -> usize {
    FIRST_INTERFACE_INDEX + port
}

fn assemble_program(map: &OwnedFd) -> Result<Vec<u8>> {
    let (port_mask, counter_bytes) = (MAX_PORT_COUNT - 1, size_of::<PortCounters>());
    // Register 1 becomes the port: that of the destination if it is a server, else that of the source's players.
    // Register 6 becomes that port's limit.
    let source = format!(
        "lddw r5, {map}
         mov r0, 1
         ldxw r2, [r1]
         ldxw r3, [r1+4]
         mov r4, r2
         add r4, 34
         jle r4, r3, +1
         exit
         ldxb r1, [r2+32]
         lsh r1, 1
         ldxb r4, [r2+31]
         jne r4, {SWITCH_NETWORK_OCTET}, +2
         mov r0, 2
         exit
         mov r6, {MAX_SERVER_FRAME_COUNT}
         jeq r4, {SERVER_NETWORK_OCTET}, +4
         mov r6, {MAX_PLAYERS_FRAME_COUNT}
         ldxb r1, [r2+28]
         lsh r1, 1
         add r1, 1
         and r1, {port_mask}
         mov r4, r1
         mul r4, {counter_bytes}
         add r5, r4
         stxdw [r5], r0
         ldxdw r3, [r5]
         ldxdw r4, [r5+16]
         sub r3, r4
         jsle r3, r6, +3
         stxdw [r5+8], r0
         mov r0, 2
         exit
         add r1, {FIRST_INTERFACE_INDEX}
         mov r2, 0
         call 23
         exit",
        map = map.as_raw_fd(),
    );
    let mut code = rbpf::assembler::assemble(&source).map_err(|error| anyhow!(error))?;
    // The assembler has no syntax for a map's address, nor for atomic additions, which the stores stand for.
    code[1] |= BPF_PSEUDO_MAP_VALUE << 4;
    for instruction in code.chunks_mut(8).filter(|instruction| instruction[0] == rbpf::ebpf::ST_DW_REG) {
        instruction[0] = rbpf::ebpf::ST_DW_XADD;
    }
    Ok(code)
}

/// # Safety
/// `attributes` must be a prefix of the member of `union bpf_attr` for `command`, which must return a new descriptor.
unsafe fn create_bpf_object<T>(command: i32, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: guaranteed by the caller.
    match unsafe { libc::syscall(libc::SYS_bpf, command, std::ptr::from_ref(attributes), size_of::<T>()) } {
        ..0 => Err(io::Error::last_os_error()),
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
    }
}

pub struct SwitchProgram {
    counters: *mut Counters,
    _links: Vec<OwnedFd>,
}

// SAFETY: `counters` points at atomics, in a mapping that lives as long as `self`.
unsafe impl Send for SwitchProgram {}
// SAFETY: as above.
unsafe impl Sync for SwitchProgram {}

impl SwitchProgram {
    /// Attaches the program to the first `port_count` ports in the calling thread's network namespace.
    pub fn attach(port_count: usize) -> Result<Self> {
        /// The type, the instruction count, and pointers to the instructions and the license.
        #[repr(C)]
        struct LoadAttributes(u32, u32, u64, u64);
        let byte_count = size_of::<Counters>();
        // SAFETY: the attributes follow `union bpf_attr`, and the mapping covers the map's only value.
        unsafe {
            let map = create_bpf_object(BPF_MAP_CREATE, &[BPF_MAP_TYPE_ARRAY, 4, byte_count as u32, 1, BPF_F_MMAPABLE])
                .context("cannot create the switch's map")?;
            let code = assemble_program(&map)?;
            let attributes =
                LoadAttributes(BPF_PROG_TYPE_XDP, code.len() as u32 / 8, code.as_ptr() as u64, c"MIT".as_ptr() as u64);
            let program = create_bpf_object(BPF_PROG_LOAD, &attributes).context("cannot load the switch's program")?;
            let attach_to_port = |port| {
                let attributes = [program.as_raw_fd() as u32, get_interface_index(port) as u32, BPF_XDP, 0];
                create_bpf_object(BPF_LINK_CREATE, &attributes).context("cannot attach the switch's program")
            };
            let links = (0..port_count).map(attach_to_port).collect::<Result<_>>()?;
            let protection = ProtFlags::READ | ProtFlags::WRITE;
            let counters = mmap(std::ptr::null_mut(), byte_count, protection, MapFlags::SHARED, &map, 0)?.cast();
            Ok(Self { counters, _links: links })
        }
    }

    pub fn get_counters(&self) -> &[PortCounters] {
        // SAFETY: the mapping is page-aligned, was zeroed, and lives as long as `self`.
        unsafe { &*self.counters }
    }
}

impl Drop for SwitchProgram {
    fn drop(&mut self) {
        // SAFETY: no reference to the mapping outlives `self`.
        _ = unsafe { munmap(self.counters.cast(), size_of::<Counters>()) };
    }
}
