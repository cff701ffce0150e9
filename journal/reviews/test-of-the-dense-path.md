# An independent test of the dense path, the pacing and the registry's changes

**Problem.** On the [dense path](../performance/dense-path.md) a follower acknowledges frames that it has not applied, and the [new pacing](../performance/less-waiting.md) acknowledges at once after a sync. A mistake in either erases
a confirmed frame. The path is on only from 300 replicas a thread, so no small test reaches it, and the simulator's invariants cannot see its buffers. A tester who had written none of the code
tried to break both on real processes. The judgements are model-labelled.

**Result.** No fork, lost frame, altered input, wrong result, wrong seat, hang or panic. The [finds](#finds) are minor or documented.

## Method

Unchanged release builds of `framelog serve`, on one busy machine with data on `tmpfs`. So only safety was judged, and no time limit. Two checkers that are not in this repository recorded what real sessions sent and got:

- **The record checker** plays random matches of 1 to 16 seats at 1 to 120 Hz, with lossy links, absences, relaunches, kicks, backfills, commands, snapshots, spectators and ends. It checks one history, exact inputs, order,
  durability, equal states, the reconnect window, tokens, commands, results, the feed, the listing and each replay. 320 waiting rooms for each three threads turned the dense path on.
- **The load checker** plays about 400 rooms of four players at 60 Hz, with churn, and compares every result and replay with the clients' record.

**Power loss.** `SIGKILL` loses no write, so it cannot show an acknowledgement that precedes its sync. A preloaded library therefore held each write to a WAL in the process's memory until its `fdatasync`.
Before most kills it also blocked the victims' syncs for 10 to 300 ms, so a premature acknowledgement had that long to reach a player. Some restarts also deleted the disk marker, as a reboot does.

**Control.** With a library that returns from those blocked syncs at once, all 8 rooms of a run were lost and the checker failed. So the method shows a frame that is confirmed without a sync.

## Runs

| Build | Checker | Faults and variant | Rooms | Safety violations |
|---|---|---|---|---|
| `7b0a6593` | record | Power loss of one, two and all. Up to 60% of the CPU was stolen, and 180 checks of progress failed | 127 | 0 |
| `7b0a6593` | record | Mixed, with one server each on polled, generic and send-only AF_XDP | 69 | 0 |
| `7b0a6593` | record | Power losses and reboots; clients of `96f8036` | 104 | 0 |
| `7b0a6593` | record | Recoveries from two servers, one with an old disk | 85 | 0 |
| `7b0a6593` | load | Nine kinds, on an overloaded machine. Admission kept it near 200 live rooms | 390 | 0 |
| With the new pacing | record | Power losses; players who return after the end | 123 | 0 |
| With the new pacing | record | Power losses and reboots on polled AF_XDP | 73 | 0 |
| With the new pacing | record | Mixed, with `colocated-players` | 116 | 0 |
| With the new pacing | load | Power loss of one, two and all, reboots of two and all, an empty and an old disk, a pause, an isolation; 4.8 million frames | 891 | 0 |
| `95ebca7a` | record | 26 drains with empty disks on five servers, whose replicas crossed the threshold of 300 | 141 | 0 |
| `95ebca7a` | record | Random link states, two threads; clients of `96f8036` | 106 | 0 |
| Code of `520a8d5e` | record | Power losses; returns after the end, with ended rooms in history files | 235 | 0 |
| Code of `520a8d5e` | record | The same returns under mixed faults and reboots; clients of `96f8036` | 211 | 0 |
| Code of `520a8d5e` | load | The nine faults twice, with 250 to 460 live rooms; 8.4 million frames | 1,362 | 0 |
| Code of `520a8d5e` | record | Sequences of 40 overlapping faults, with reboots. One [report on the feed](#reports-that-break-no-promise) | 127 | 0 |
| Code of `520a8d5e` | record | Recoveries from two servers, one with an old disk | 144 | 0 |
| Code of `520a8d5e` | record | Power losses and reboots on the three modes of AF_XDP | 137 | 0 |

Three further runs are void through faults of the harness, two of them because the clients could not send to the AF_XDP hosts.

In the three runs with returns, a player was blocked, suspended or relaunched for up to 18 s across the end. Each one that had claimed its seat got every frame.

**Registry.** Each key was sent to one to three servers at once and repeated later, and no player joined. Meanwhile came rebuilds (`discard_logs`), power losses, pauses and lost links.

| Build | Servers | Keys | Extra rooms in the listing | Missing, ended or denied rooms | Keys with two rooms |
|---|---|---|---|---|---|
| Before `8e042d84` | 6 | 1,070 | 182 | 0 | 2 |
| After | 6 | 1,043 | 0 | 0 | 0 |
| After | 3 | 803 | 0 | 0 | 2 |
| After | 15 | 866 | 0 | 0 | 1 |

So the new discard of unclaimed rooms ended no registered room. Beside each of ten lost links, all creations succeeded within 56 ms.

**Memory.** 12,207 short matches in 7 minutes, with a retention of 60 s. A server had 57 MiB after 2 minutes and 64 MiB at the end, which is 0.8 KiB for each further room.
Tombstones last 30 minutes and may explain that, but the run was too short to show a plateau. A leak of whole rooms in the [huge page pool](../performance/huge-page-pool.md) would be several times larger.

**Ordinary faults.** The 17 black-box scripts of the faults that were open at `96f8036`, and their 14 controls, all held at `95ebca7a`, and again on the code of `520a8d5e`.

## Finds

- **A key can get two rooms at a rebuild.** After the fix, 3 of 2,712 keys did, with both answers within 0.7 s, around a rebuild. Their timing fits concurrent requests without a player, which is
  [outside the guarantees](../../docs/reference/fault-model.md#outside-the-guarantees). The placements were not traced.
- **An AF_XDP restart can fail.** Once, on a starved machine, a start 0.7 s after a kill exited with "another XDP program or AF_XDP socket uses the interface", and the next start worked.
  Presumably the kernel took longer than `BIND_TIMEOUT`, 2 s, to release the queue. That limit is older than these changes.

**Wrong guess:** that the room API would show a follower's stale state, up to 15 frames old. In the nine measured cases its `frame_count` lagged a client by at most 2 frames and 17 ms, which breaks no promise.

## Reports that break no promise

- **A result reached the feed 1.4 to 1.6 s after its match's end,** because its leader was killed 70 ms after that end, while another server was paused. The checker allows 1 s and failed. But `is_complete` covers only the rooms that were in the feed at the request.
- **Two commands were lost.** Both were sent in a pause, and their matches ended within 0.4 s of the resumption. The manual says that the end drops commands that no frame has taken.
- **Two older sessions superseded newer ones** that had started 23 and 74 ms later, which is outside the guarantees.
- **Two sessions timed out,** after the harness had blocked their links for nearly all of 60 s.
- **Spectators were refused** with `TooManySessions` in several runs, as the manual says of overloaded servers. The overload was not confirmed for each.

## Not covered

- No metric exports `buffered_append_total`, so the runs show that the path's condition held, not how many appends took it.
- The library drops unsynced writes only of WALs, and tears none. History files and replays survived each kill.
- Latency and stall limits, real disks and network cards, overload of creations, a cold start of over 15 servers, and frame groups on a full link.
- The gateway beyond its scripts. The browser's script ran a web build that may lack the binding's last change.
- The smaller downlink, which was withdrawn.
