# Admission by measured cost

All figures are from real processes: three one-thread servers with default settings, a 40 ms round trip and a window of 8, on eight reserved cores
of a busy machine. Each is one run, before at `96f8036` and after with the three changes together. Each load reaches only its own change.

## Rooms that have not started

**Problem.** The overload check sees only rooms that run. With 12 µs of CPU time added to each datagram, three servers saturate at about 330 rooms,
and their default capacity admits 750. They carried 150 when 510 more were created at once.

| | Before | After |
|---|---|---|
| Rooms of the wave that were admitted | 510 | 112 |
| The earlier rooms' frozen frames | 86% | 0.025% |
| Their longest stall; latency p99 | 754 ms; 1,000 ms | 82 ms; 100 ms |
| Leadership transfers | 466 | 0 |
| Event loops, busy | 99 to 100% | 90 to 91% |

| Way to measure a room's cost | Verdict |
|---|---|
| Utilization over running rooms | On paper. A loop is 39% busy with 121 rooms and 60% with 227, because small turns cost more. It would refuse early, and most of all when idle. |
| A regression of a turn's duration on its datagrams | On paper. Creations and preemptions make long turns with few datagrams, and it needs clipping and a window. |
| **The median time to send one datagram, in batches of 16 or more** | Chosen. Two clock readings a turn. A median ignores pauses, and a batch has no fixed cost worth counting. |

Running rooms count with their measured datagram rate, because frames in pairs and deferred frames make them up to twice as cheap as the estimate. Only waiting
rooms count with the estimate. The rule so changes nothing for a loop that fills slowly.

**Limits.** A loop that has never sent a batch of 16 has no measurement, so a wave onto an empty cluster of slow machines is still admitted. The limit keeps no reserve for a failover:
a reserve would override a capacity that an operator has set, on a figure that a busy host inflates. With AF_XDP a send is cheap, so the cost is underestimated.
A room whose cost is set by its bytes is overestimated: on a saturated host, 29 of 73 rooms, most of them large, in one burst were admitted.

A later run admitted 117 of the wave, with no frozen frame and a longest stall of 49 ms.

## Relaunches on two of three servers: a miss

660 rooms run on the two survivors of three servers, and all apps relaunch. At `96f8036` they waited for 20 s with both loops saturated, and 18 of 18 creations were refused. That wait has gone with the stable prefix,
and they play within 1.2 s. But 345 running rooms keep a loop 83 to 98% busy, which is at the overload threshold: two runs on a busy host refused 5 of 13 and 11 of 24 creations. Nothing was changed for it.

## Ended rooms

**Problem.** An ended replica cost a sixtieth of a live room for a minute. After 13,570 matches of 0.25 s, servers that were a third busy and led 8% of their
share refused 141 of 149 rooms.

The cost stood for memory, but was charged against the CPU's share. Now it has a limit of its own, 200 ended replicas for each room of capacity. The default capacity
assumes 6 MiB a room, and an ended replica with its archive entry took 13 KiB here.

| 1,000 requests a second for 30 s | Before | After |
|---|---|---|
| Short rooms created | 13,570 | 28,457 |
| Refusals afterwards | 141 of 149 | 0 of 164 |
| Frozen frames of 60 normal rooms meanwhile | 0 | **1.8%** |
| Resident memory | 199 MiB | 398 MiB |

**The cost.** The old limit happened to protect the CPU from a flood of creations. Now that flood runs into the overload check at 90%, and games with a window of 8
freeze before it. Creations need a budget of their own.

`spectators_and_ended_rooms_use_up_the_admission_share` is now `spectators_use_up_the_admission_share_and_ended_rooms_only_memory`, which tests both sides of the new limit.

## Spectators

**Problem.** A replica kept 1,024 spectators and evicted one for each further one, who connected again. Each eviction sorted the table.

| 360 rooms, and 2,500 spectators in one more | Before | After |
|---|---|---|
| Event loops, busy | 96 to 100% | 40 to 45% |
| The other rooms' frozen frames | 9.8% | 0 |
| Spectators' stall p99 | 3,100 ms | 72 ms |
| Spectators who watch; who are refused | 2,500; 0 | 1,054; 1,446 |

The load generator was 11 ms late at p99 in the run before, so its figures are upper bounds.

The refusal is `TooManySessions`, which released clients already report. Thirty spectators too many were admitted, because their handshakes were in flight. Evicting those would
have hit whoever was heard least recently, so the table may hold twice the audience. A plain count would let one host with a spectator token exclude everybody, so another address counts as at most 16.

**A wrong step:** doubling the limit on pending handshakes too. Each forged hello sorts those, and the test of a hello flood then took over a minute.
