# Resuming after a power loss of all servers

**Problem.** Confirmations should resume within 1 s of a majority's return. On separate machines that took 1.8 to 2.8 s
(separate-machines.md), and no stage had been profiled. **The goal is now met at p99 on one machine, and still missed by the
slowest room in half of the faults.** On separate machines the slowest room now takes 1.3 to 2.0 s.

`scenarios/total-power-loss.toml` reproduces it: three servers of one core, 410 to 460 rooms on Wi-Fi and cellular links, and
WALs of 40 to 75 MB. Figures are from real processes on a busy 32-core AMD EPYC VM, unless stated. To alternate two
builds within one run, the binary was replaced during each outage.

## The stages

From the debug logs of ten faults, at `f442f49` and before. A server's stages are those of the slowest of the three.

| Stage | Before | After |
|---|---|---|
| The runner starts the three processes in turn | 30–65 ms | 19–54 ms |
| From the first start until every WAL is read, verified and merged into logs | 200–387 ms | 182–319 ms |
| Queued datagrams, and the sync of the new boot id | 6–8 ms | 26–38 ms |
| Rebuilding each room's state from its log | 63–76 ms | 79–92 ms |
| From there until a room has a leader, p50 | 110–194 ms | 133–155 ms |
| From there until its queued frames are closed, p50 | 159–294 ms | 171–214 ms |
| The same, p99 | 322–455 ms | 273–341 ms |

Finding the peers and the promises take a few peer round trips. The rest of the election is two round trips of the players,
for the handshake and the history check. A third follows the new schedule, and the metric counts it: stalls less than 100 ms
apart are one. In the simulator, where a start takes no time, a room's first frame arrives after 255 ms at p50 and 437 ms at
p99, and the metric is 580 to 660 ms at p99 and up to 850 ms. The worst rooms chain two more stalls of about 100 ms.

## Changes

Replay of one 52 MB WAL, with 3.1 million entries and 1.6 million records, alone on one core. The variants ran in turn, and the
machine's speed varied between the rows.

| Change | Before, ms | After, ms | Verdict |
|---|---|---|---|
| No store-forwarding stall in `read_u64` (`6cc4121`) | 164, 172, 202, 209 | 145, 149, 161, 189 | Kept. `Result<[u8; 8], _>` was stored in pieces and loaded whole. |
| An inlined path for one-byte length prefixes, on top | 145, 149, 161, 189 | 148, 148, 170, 182 | No gain; not committed |
| One copy for each segment, not each entry (`659d74f`) | 160–217, median 205 | 151–197, median 181 | Kept |
| Reading the next segment ahead (`b5ee128`): time without CPU, from a cold cache | 18, 19, 20, 32 | 0, 0, 0, 1 | Kept. A slower disk gains more, up to the CPU time. |

**Waiting clients** (`f442f49`). A client learns of a restart from the answer to a probe, which it sends every 100 ms. The probes
that had queued during the replay were nearly all dropped, because the budget for those answers had a burst of 2 ms, or 27
datagrams. The burst is now 250 ms, and the server answers before it rebuilds the rooms, which hides that stage behind the clients'
round trip. This is the last row of the first table: about 100 ms at p99, for 25 ms of sending. The simulator has no
queue at a start and shows no gain.

| Two runs in opposite order, so that each build had each of the ten faults | `cabb65f` | `659d74f` |
|---|---|---|
| `resume_p99_ms` | 913–1,036, median 991 | 758–983, median 848; lower in all ten pairs |
| `resume_max_ms` | 938–1,236, under 1 s in three | 837–1,175, under 1 s in five |

## What remains

- **The players' round trips,** 0.6 s at p99 on these links. Each belongs to the handshake or a recovery rule.
- **Waits that the rules prescribe:** 450 ms for a player who vanished during the pause, 750 ms for silent seats, and 1.5 s for
  a room that nobody has joined. With the second or third, a room misses 1 s at any realistic speed of replay.
- **The replay,** about 3 ms for each MB. Its profile is flat: the chain hash, which branches on each entry's size, page faults
  and the checksum. Only a stored checkpoint of the hashes would avoid it, which is a new format and skips a check.
- **A restart forgets which rooms were written again,** so the node writes all of them again, which takes 4 s here. With a power
  loss every 6 s it never finished, and the WAL grew by 17 MB each time, from 54 to 141 MB. That costs replay time only, and a
  longer run releases it. It was left, because a wrong base would delete needed segments.

**A wrong guess.** Rebuilding the rooms looked like the second thing to optimize, at a quarter of the start. Moving it behind the
first round trip made that unnecessary.
