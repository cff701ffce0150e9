# Less waiting between the last input and the send

**Problem.** A probe's p99 was 7.4 to 7.9 ms above the round trip, and most of that was waiting for a turn or a sync. The target is 5 ms.

**Result.** 4.7 to 4.8 ms while a thread is idle about half of the time, which costs about 4 µs a room-frame of that idle time. With the pacing of a
busier thread it is 6.6 to 7.0 ms at no measurable cost. The change [probably costs freezes under a fourfold overload](#the-cost-under-overload). [The cause and its fix](../netcode/bounded-group-waits.md#the-fourfold-overload) were found later.

**Method.** Real processes on a first version of the switched rig, on an idle 32-core AMD EPYC VM whose one virtual disk serves all three servers.
300 rooms a server on polled AF_XDP, with full clients, 4 s a run, and three runs of each variant in turn. One variant's CPU time varies by up to 25%.

## Where the time went

One server before the change, with timestamps at each step. The range is over three runs.

| Step | Mean, ms | p99, ms | The least it could be |
|---|---|---|---|
| An input waits for a turn (half of the measured interval) | 0.53 | | 0 |
| The turn, until the appends are sent | 0.22 to 0.27 | 0.47 to 0.59 | One room's work, about 0.01 |
| An append waits for the follower's turn (as above) | 0.53 | | The way there |
| **A batch waits for its sync** | 1.23 to 1.30 | 3.1 to 3.2 | 0 |
| The sync | 0.36 to 0.42 | 0.62 to 0.71 | Two requests to the device, about 0.25 |
| **Its end waits for a turn** | 0.49 to 0.59 | 0.91 to 0.98 | 0 |
| The acknowledgement waits for the leader's turn (as above) | 0.53 | | The way back |

About 0.5 ms is computing and sending, 0.4 ms the disk, and the rest waiting. The slowest frames are those that just miss a turn and a sync on
two replicas. The load generator's turns of 0.5 ms and the wait for a room's last input are in every figure below: even with turns of 500 µs
and a sync in each, the median stayed at 3.6 to 4.3 ms.

## First series

The switches for these options are in `3e154bc1`, on top of the final code.

| Variant | p50, ms | p99, ms | µs a room-frame |
|---|---|---|---|
| As before: a sync in every third turn | 6.1, 6.2, 5.9 | 7.6, 7.9, 7.4 | 19.9, 22.1, 18.3 |
| In every second turn | 6.1, 6.1, 5.7 | 14.0, 7.6, 7.0 | 21.8, 22.6, 20.9 |
| Also a turn at the end of each sync | 4.7, 5.1, 4.8 | 6.1, 6.6, 6.1 | 22.6, 24.2, 21.1 |
| Also 256 sends a turn instead of 48 | 5.1, 5.0, 5.0 | 6.5, 7.3, 6.2 | 21.7, 21.4, 22.6 |
| That, and delivery before the clients are read | 5.0, 5.0, 5.2 | 6.4, 6.2, 6.6 | 21.6, 22.1, 23.9 |
| That, and instead a further read of the peers in each interval | 4.6, 4.4, 5.0 | 5.7, 5.6, 6.2 | 23.3, 21.5, 25.8 |
| A sync in every turn, 256 sends | 5.7, 5.2, 5.3 | 7.4, 6.1, 6.5 | 25.6, 22.8, 23.3 |
| Also a turn at the end of each sync | 4.7, 4.3, 4.7 | 6.4, 5.2, 6.0 | 27.4, 24.6, 26.7 |
| Also turns of 500 µs | 4.3, 3.6, 3.8 | 5.7, 5.1, 4.8 | 38.7, 37.3, 38.0 |

**Wrong guesses:** that delivery first and larger sends would each save a third of a millisecond. Neither shows. And that a shorter sync interval is the
first lever because its wait is the longest: a commit takes the second of three syncs, so it sees much less than one replica's wait.

Two options were not built. Acknowledgements from the writer thread need the link's keys in a second thread, and the end of a sync now reaches the
loop in 0.08 ms anyway. Steps at common moments on all servers give, by calculation, a wait of up to 2 ms for the inputs and 1.6 ms after it. That is no better than the
third row, and their offsets would fit only one round trip between zones.

## A sync took three requests

A profile of the writer had 18% of its time below `ext4_sync_inode_metadata`, although the writes change no size. After each sync the writer called `fstat`, to notice a deleted file. Since
Linux 6.13, a query of the timestamps makes the next write take a fine-grained one, so every write dirtied the inode, and ext4 without a journal wrote it in
each `fdatasync`. `statx` for the link count alone leaves one change for each timer tick. At one sync a millisecond, a test program slept 2.9 to 3.0 times a sync before and 2.3 to 2.4 after.
`RWF_DSYNC` added nothing. A file system with a journal should gain less; none was measured.

## The chosen steps

Each row includes those above it. The load generator had changed since the first series.

| Step | p50, ms | p99, ms | µs a room-frame | Of those, the WAL's thread |
|---|---|---|---|---|
| None | 5.9, 6.1, 6.0 | 7.9, 7.8, 7.9 | 18.4, 23.4, 20.5 | 2.2, 2.7, 2.4 |
| A turn at the end of each sync | 5.2, 5.3, 5.3 | 6.8, 7.0, 7.0 | 19.6, 22.7, 21.6 | 2.4, 2.7, 2.6 |
| The peers are read again after the clients, and `statx` | 5.0, 5.2, 5.2 | 6.6, 7.0, 6.9 | 17.6, 23.0, 20.0 | 1.9, 2.5, 2.1 |
| **A sync in every turn while the loop is half idle** | 3.6, 3.8, 3.7 | 4.7, 4.8, 4.7 | 23.7, 24.7, 24.3 | 4.8, 4.7, 4.9 |
| That row with `fstat` | 3.8, 4.3, 3.9 | 4.8, 5.3, 5.1 | 25.6, 28.4, 27.0 | 5.7, 6.1, 5.8 |
| Rejected: also turns of 750 µs, with a further read of the peers | 3.4, 3.3, 3.8 | 4.2, 4.1, 7.6 | 27.5, 27.5, 30.6 | 5.9, 5.9, 6.2 |
| The chosen row, only sending on AF_XDP | 4.6, 4.7, 5.0 | 6.4, 6.2, 7.1 | 29.1, 30.6, 30.5 | 3.6, 3.7, 3.4 |
| The chosen row on sockets, where 300 rooms take over half a core | 5.5, 5.2, 6.2 | 7.4, 6.9, 17.1 | 33.6, 32.4, 39.0 | 2.3, 2.2, 2.8 |

No variant met both the latency and the cost target at one load. So the loop syncs in every turn below a utilization of 0.45, and stops above 0.55. A saturated
loop does not wake for syncs either: with that, a simulated cluster that is overloaded everywhere moved 248 leaders, against a limit of 200.

## The cost under overload

The overload test derives its CPU quota from an unthrottled server's use, which the optional syncs raised from 0.164 to 0.181 cores. So the change gave that test a tenth more CPU,
and it passes. With the former quota it fails. Simulated, `overloaded-cpus.toml` with 240 rooms and 41 µs a millisecond, thousands of frozen ticks for seeds 1 to 6. The limit is 173.

| Build | Frozen ticks |
|---|---|
| `2b161c60` | 62, 90, 67, 57, 90, 73 |
| `95ebca7a`, with the change | **245**, 106, 130, **455**, 100, 94 |
| A little later, with the three steps switched off | 104, 99, 111, 130, 89, 71 |
| The same with all but the sync in every turn | 87, 72, 85, 140, **497**, 76 |
| The same with all steps, which one turn of over 1 ms suspends | 96, **199**, 125, 80, 100, 102 |

Four of 18 runs with the change exceed the limit, and none of 12 without. In the one trace that was read, the nodes begin to suspect each other 0.3 s after the quota starts. No frame is lost or wrong.
The mechanism is not known, since a saturated loop is paced almost as before after 100 ms. Shorter commits may have shortened the timeouts that derive from them. The third row shows that another change
has a share too. Next: find the mechanism, and cap the test's demand at 0.164 cores.

One run of `reconnect-storm-with-failover.toml` with the change had a stall of 301.4 ms in one room, 2 s after the restarted server had returned. The gate is 300 ms. At `95ebca7a` the longest was 237 ms,
and the cause was not found.

## What stands in the way

- **Latency:** each wake-up and each request to the disk leaves the virtual machine. A sync costs about 100 µs of CPU time, so the goal of 4 ms takes over a third more CPU than the busy pacing.
- **CPU time on sockets:** receiving and sending take about 20 µs a room-frame, as in a minimal server, and are per datagram. Nothing here changes that.
- **On AF_XDP** the kernel's parts are at those of a minimal server. Not built: looking up a batch's next hops in a loop of their own, and prefetching the transmit buffers, which a profile puts at up to 1 µs.
