//! The default of `--max-rooms-per-thread`.

mod memory_limit;

use self::memory_limit::read_memory_limit_bytes;

/// About what saturates one core when six servers lose a zone.
const ROOMS_PER_CORE: u64 = 500;
/// A thread carries its whole capacity after the loss of a zone, so that leaves slack. See
/// journal/placement/default-capacity.md.
const MAX_ROOMS_PER_THREAD: u64 = 375;
/// The same two with [`PacketPath::PolledXdp`], on which a room costs half as much.
const XDP_ROOMS_PER_CORE: u64 = 800;
const XDP_MAX_ROOMS_PER_THREAD: u64 = 600;
/// With a single core, the kernel's receive path and the WAL writer compete with the event loop.
const ROOMS_ON_A_SINGLE_CORE: u64 = 100;
/// One led and two followed rooms with an hour of history each, at 8-byte inputs.
const MEMORY_BYTES_PER_ROOM: u64 = 6 << 20;

/// How the players' datagrams pass the kernel, which decides most of a room's cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PacketPath {
    /// AF_XDP in native mode, whose queues the threads poll.
    PolledXdp,
    Other,
}

/// Returns how many rooms each of `thread_count` threads can lead within this process's CPU and memory limits.
pub(crate) fn estimate_room_capacity(thread_count: u16, path: PacketPath) -> u32 {
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u64);
    compute_room_capacity(thread_count.into(), core_count, read_memory_limit_bytes(), path)
}

fn compute_room_capacity(thread_count: u64, core_count: u64, memory_bytes: u64, path: PacketPath) -> u32 {
    let (rooms_per_core, max_rooms_per_thread) = match path {
        PacketPath::PolledXdp => (XDP_ROOMS_PER_CORE, XDP_MAX_ROOMS_PER_THREAD),
        PacketPath::Other => (ROOMS_PER_CORE, MAX_ROOMS_PER_THREAD),
    };
    // A quarter of the cores, and at least one, is left to the kernel and the other threads.
    let cpu_room_count = (rooms_per_core * (core_count - core_count.div_ceil(4))).max(ROOMS_ON_A_SINGLE_CORE);
    let room_count = cpu_room_count.min(memory_bytes / MEMORY_BYTES_PER_ROOM);
    (room_count / thread_count).clamp(1, max_rooms_per_thread) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_bounded_by_cores_and_memory() {
        for (thread_count, core_count, memory_bytes, expected_counts) in [
            (1, 32, 64 << 30, [375, 600]),
            (1, 1, 4 << 30, [100, 100]),
            (4, 4, 16 << 30, [375, 600]),
            (8, 2, 16 << 30, [62, 100]),
            (1, 4, 600 << 20, [100, 100]),
        ] {
            let counts = [PacketPath::Other, PacketPath::PolledXdp]
                .map(|path| compute_room_capacity(thread_count, core_count, memory_bytes, path));
            assert_eq!(counts, expected_counts, "{thread_count} threads on {core_count} cores");
        }
    }
}
