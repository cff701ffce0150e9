//! The XDP program. It is about 30 instructions, assembled here so that the build needs neither clang nor libbpf.
#![allow(unsafe_code)]

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use super::driver_limits::describe_remedy;
use super::interface::Interface;
use super::packet::{ETHERNET_BYTES, IPV4_ETHER_TYPE, IPV6_ETHER_TYPE, UDP_BYTES, UDP_PROTOCOL, get_header_bytes};
use super::{XdpError, XdpMode, check_result};

const BPF_MAP_CREATE: i32 = 0;
const BPF_MAP_UPDATE_ELEM: i32 = 2;
const BPF_PROG_LOAD: i32 = 5;
const BPF_LINK_CREATE: i32 = 28;
const BPF_MAP_TYPE_XSKMAP: u32 = 17;
const BPF_PROG_TYPE_XDP: u32 = 6;
const BPF_XDP: u32 = 37;
/// Declares, since Linux 5.18, that the program accepts packets in several buffers. Drivers require it at a large MTU.
const BPF_F_XDP_HAS_FRAGS: u32 = 1 << 5;
const BPF_PSEUDO_MAP_FD: u8 = 1;
const BPF_FUNC_REDIRECT_MAP: i32 = 51;
const XDP_FLAGS_SKB_MODE: u32 = 1 << 1;
const XDP_FLAGS_DRV_MODE: u32 = 1 << 2;
const XDP_PASS: i32 = 2;

// Opcodes, from the kernel's Documentation/bpf/standardization/instruction-set.rst.
const LOAD_U8: u8 = 0x71;
const LOAD_U16: u8 = 0x69;
const LOAD_U32: u8 = 0x61;
const LOAD_IMMEDIATE_64: u8 = 0x18;
const MOVE_REGISTER: u8 = 0xbf;
const MOVE_IMMEDIATE: u8 = 0xb7;
const ADD_REGISTER: u8 = 0x0f;
const ADD_IMMEDIATE: u8 = 0x07;
const MULTIPLY_IMMEDIATE: u8 = 0x27;
const AND_IMMEDIATE: u8 = 0x57;
const JUMP_IF_GREATER_REGISTER: u8 = 0x2d;
const JUMP_IF_EQUAL_32: u8 = 0x16;
const JUMP_IF_NOT_EQUAL_32: u8 = 0x56;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;

/// Jump targets, which `resolve_label` replaces with distances.
const PASS_LABEL: i16 = i16::MAX;
const REDIRECT_LABEL: i16 = i16::MAX - 1;

/// `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

#[derive(Default)]
struct Assembler(Vec<Instruction>);

impl Assembler {
    fn emit(&mut self, opcode: u8, destination: u8, source: u8, offset: i16, immediate: i32) {
        let registers =
            if cfg!(target_endian = "little") { source << 4 | destination } else { destination << 4 | source };
        self.0.push(Instruction { opcode, registers, offset, immediate });
    }

    /// Makes all earlier jumps to `label` land on the next instruction.
    fn resolve_label(&mut self, label: i16) {
        for (distance, instruction) in (0..).zip(self.0.iter_mut().rev()) {
            if instruction.offset == label {
                instruction.offset = distance;
            }
        }
    }

    /// Passes the packet, which register 2 points at, unless it has `bytes` at `offset`.
    fn require_bytes(&mut self, offset: usize, bytes: &[u8]) {
        for (offset, chunk) in (offset..).step_by(2).zip(bytes.chunks(2)) {
            let (opcode, value) = match *chunk {
                [first, second] => (LOAD_U16, u16::from_ne_bytes([first, second])),
                _ => (LOAD_U8, chunk[0].into()),
            };
            self.emit(opcode, 4, 2, offset as i16, 0);
            self.emit(JUMP_IF_NOT_EQUAL_32, 4, 0, PASS_LABEL, value.into());
        }
    }
}

/// Returns a program that redirects a packet for `ports[i]` on queue `q` to entry `q * ports.len() + i` of the map.
fn assemble_program(map: &OwnedFd, ip: IpAddr, ports: &[u16]) -> Vec<Instruction> {
    let (mut code, header_bytes) = (Assembler::default(), get_header_bytes(ip));
    // Register 1 points at `struct xdp_md`: data at offset 0, data_end at 4, rx_queue_index at 16.
    code.emit(LOAD_U32, 2, 1, 0, 0);
    code.emit(LOAD_U32, 3, 1, 4, 0);
    code.emit(MOVE_REGISTER, 4, 2, 0, 0);
    code.emit(ADD_IMMEDIATE, 4, 0, 0, header_bytes as i32);
    code.emit(JUMP_IF_GREATER_REGISTER, 4, 3, PASS_LABEL, 0);
    match ip {
        IpAddr::V4(ip) => {
            code.require_bytes(ETHERNET_BYTES - 2, &IPV4_ETHER_TYPE);
            code.require_bytes(ETHERNET_BYTES, &[0x45]); // Version 4, without options.
            code.require_bytes(ETHERNET_BYTES + 9, &[UDP_PROTOCOL]);
            code.require_bytes(ETHERNET_BYTES + 16, &ip.octets());
            // A fragment has the more-fragments flag or an offset.
            code.emit(LOAD_U16, 4, 2, ETHERNET_BYTES as i16 + 6, 0);
            code.emit(AND_IMMEDIATE, 4, 0, 0, 0x3fff_u16.to_be().into());
            code.emit(JUMP_IF_NOT_EQUAL_32, 4, 0, PASS_LABEL, 0);
        }
        IpAddr::V6(ip) => {
            code.require_bytes(ETHERNET_BYTES - 2, &IPV6_ETHER_TYPE);
            code.require_bytes(ETHERNET_BYTES + 6, &[UDP_PROTOCOL]);
            code.require_bytes(ETHERNET_BYTES + 24, &ip.octets());
        }
    }
    code.emit(LOAD_U16, 4, 2, (header_bytes - UDP_BYTES + 2) as i16, 0);
    for (port_index, port) in (0..).zip(ports) {
        code.emit(MOVE_IMMEDIATE, 5, 0, 0, port_index);
        code.emit(JUMP_IF_EQUAL_32, 4, 0, REDIRECT_LABEL, port.to_be().into());
    }
    code.resolve_label(PASS_LABEL);
    code.emit(MOVE_IMMEDIATE, 0, 0, 0, XDP_PASS);
    code.emit(EXIT, 0, 0, 0, 0);
    code.resolve_label(REDIRECT_LABEL);
    // bpf_redirect_map(map, key, XDP_PASS): the last argument is the action if the key has no socket.
    code.emit(LOAD_U32, 2, 1, 16, 0);
    code.emit(MULTIPLY_IMMEDIATE, 2, 0, 0, ports.len() as i32);
    code.emit(ADD_REGISTER, 2, 5, 0, 0);
    code.emit(LOAD_IMMEDIATE_64, 1, BPF_PSEUDO_MAP_FD, 0, map.as_raw_fd());
    code.emit(0, 0, 0, 0, 0);
    code.emit(MOVE_IMMEDIATE, 3, 0, 0, XDP_PASS);
    code.emit(CALL, 0, 0, 0, BPF_FUNC_REDIRECT_MAP);
    code.emit(EXIT, 0, 0, 0, 0);
    code.0
}

/// # Safety
/// `attributes` must be a prefix of the member of `union bpf_attr` for `command`, and its pointers must be valid.
unsafe fn call_bpf<T>(command: i32, attributes: &T) -> io::Result<i32> {
    // SAFETY: guaranteed by the caller.
    check_result(unsafe { libc::syscall(libc::SYS_bpf, command, std::ptr::from_ref(attributes), size_of::<T>()) } as i32)
}

fn load_program(code: &[Instruction], flags: u32) -> io::Result<OwnedFd> {
    /// The type, the instruction count, pointers to the instructions and the license, unused fields, and the flags.
    #[repr(C)]
    struct LoadAttributes(u32, u32, u64, u64, [u32; 5], u32);
    let (instructions, license) = (code.as_ptr() as u64, c"MIT".as_ptr() as u64);
    let attributes = LoadAttributes(BPF_PROG_TYPE_XDP, code.len() as u32, instructions, license, [0; 5], flags);
    // SAFETY: the attributes follow `union bpf_attr`, and the command returns a new descriptor.
    unsafe { call_bpf(BPF_PROG_LOAD, &attributes).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
}

fn describe_attach_error(interface: &Interface, error: io::Error) -> XdpError {
    match XdpError::describe("attach the XDP program", "CAP_NET_ADMIN")(error) {
        XdpError::System { error, .. } => XdpError::DriverRefused {
            interface: interface.name.clone(),
            driver: interface.driver.clone(),
            error,
            remedy: describe_remedy(interface),
        },
        error => error,
    }
}

/// An attached program. The kernel detaches it when the link's descriptor closes, also after a crash.
pub(super) struct RedirectProgram {
    map: OwnedFd,
    port_count: u32,
    _link: OwnedFd,
}

impl RedirectProgram {
    /// Attaches in the driver if `mode` is native, and else in the kernel's generic receive path.
    pub fn attach(interface: &Interface, ip: IpAddr, ports: &[u16], mode: XdpMode) -> Result<Self, XdpError> {
        let mode_flag = if mode == XdpMode::Native { XDP_FLAGS_DRV_MODE } else { XDP_FLAGS_SKB_MODE };
        let port_count = ports.len() as u32;
        // SAFETY: the attributes follow `union bpf_attr`, and each command returns a new descriptor.
        unsafe {
            let map = call_bpf(BPF_MAP_CREATE, &[BPF_MAP_TYPE_XSKMAP, 4, 4, interface.get_queue_count() * port_count]);
            let map = OwnedFd::from_raw_fd(
                map.map_err(XdpError::describe("create the XDP map", "CAP_BPF or CAP_NET_ADMIN"))?,
            );
            let code = assemble_program(&map, ip, ports);
            // Older kernels reject the flag.
            let program = load_program(&code, BPF_F_XDP_HAS_FRAGS)
                .or_else(|_| load_program(&code, 0))
                .map_err(XdpError::describe("load the XDP program", "CAP_BPF or CAP_NET_ADMIN"))?;
            let link = call_bpf(BPF_LINK_CREATE, &[program.as_raw_fd() as u32, interface.index, BPF_XDP, mode_flag]);
            let link = OwnedFd::from_raw_fd(link.map_err(|error| describe_attach_error(interface, error))?);
            Ok(Self { map, port_count, _link: link })
        }
    }

    pub fn register_socket(&self, queue_index: u32, port_index: usize, socket: &impl AsFd) -> Result<(), XdpError> {
        /// The map, padding, pointers to the key and the value, and flags.
        #[repr(C)]
        struct UpdateAttributes(i32, u32, u64, u64, u64);
        let (key, value) = (queue_index * self.port_count + port_index as u32, socket.as_fd().as_raw_fd());
        let attributes = UpdateAttributes(self.map.as_raw_fd(), 0, &raw const key as u64, &raw const value as u64, 0);
        // SAFETY: the attributes follow `union bpf_attr`, and `key` and `value` have the map's sizes.
        let result = unsafe { call_bpf(BPF_MAP_UPDATE_ELEM, &attributes) };
        result.map(drop).map_err(XdpError::describe("register an AF_XDP socket", "CAP_BPF"))
    }
}
