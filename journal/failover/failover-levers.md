# What shortens a failover

**Problem.** The stall of about 70 ms was that of probes at 20 ms RTT. A player hedged only after the leader fell silent, so its
stall grew with its round trip, and from 100 ms on it lost inputs.

Earlier trials with fixed constants had shown that a shorter detection and earlier hedging gain little alone, that a vote without
a poll is slower (83 ms against 71), and that a false failover costs no freeze and no input. Sending every datagram to the
successor too gave 51 ms at any round trip, for 60% more client datagrams. A fixed short timeout had been
[removed once](failover-stall.md), and 250 busy virtual machines gave 1,305 false suspicions in two minutes even at 50 ms.

## Levers

Simulated: `leader-deaths.toml` with 60 rooms of clean links, five deaths, syncs of 0.5 ms at the median, one seed.

| Window 8, 60 ms RTT | Stall p50, p99 in ms | Frozen frames |
|---|---|---|
| Before | 101, 102 | 60 |
| A suspicion timeout that follows the link's silences, alone | 101, 101 | 60 |
| A hedging timeout that follows the link's silences, alone | 86, 102 | 16 |
| Both | 86, 101 | 28 |
| Standby copies of the inputs, alone | 99, 99 | 42 |
| All three | 82, 99 | 27 |
| **All three, and a copy subscribes to the successor's frames** | **48, 51** | **0** |

**Wrong guess:** that the successor only lacked the inputs. With them it confirmed frames on time and sent them to nobody, because a
player asked for entries only after it had heard of the takeover.

| Window, RTT | Stall p99 before, after | Missed inputs | Frozen frames | Uplink bytes a second |
|---|---|---|---|---|
| 8, 20 ms | 71, 48 | 0, 0 | 0, 0 | 4,484, 6,351 |
| 8, 60 ms | 102, 51 | 0, 0 | 60, 0 | 4,669, 6,622 |
| 8, 100 ms | 149, 50 | 120, 0 | 419, 0 | 4,959, 7,031 |
| 30, 20 ms | 71, 55 | 0, 0 | 0, 0 | 4,484, 4,424 |
| 30, 150 ms | 199, 187 | 184, 0 | 0, 0 | 5,253, 5,190 |

## Ways to get inputs to the successor

| Way | More datagrams | Result |
|---|---|---|
| Hedge after a silence | Nearly none | A round trip late |
| The leader forwards them | Not built | The inputs that matter arrive after its death |
| Copy every datagram, with answers | 60% of both directions | 51 ms |
| **Copy when an input has been unconfirmed for longer than the slack allows, unanswered** | 50% of the uplink at window 8, none at window 30 | 51 ms |

A message holds several inputs, and detection takes longer than two ticks, so every second one is enough. The same rule
covers a crash during a long wait at any window: the inputs age, and are copied before the wait ends. [Fewer](#fewer-copies) later proved enough.

## Real processes

Four one-core servers, clean links at 20 ms RTT, window 8, alternating runs. The machine was saturated by other work: the
load generator was 4 to 43 ms late at p99, so these figures are noisy.

| Three runs each | Before | After |
|---|---|---|
| 100 rooms a server, two deaths: stall p99, ms | 111, 113, 93 | 83, 90, 179 |
| Load generator's lateness in those runs, ms | 8, 15, 9 | 5, 4, 43 |
| 60 rooms a server, no fault: probe latency p99, ms | 80, 138, 393 | 108, 148, 183 |
| Frozen in those runs, % | 0.6, 2.3, 7.4 | 0.9, 2.3, 3.2 |
| Load generator's lateness in those runs, ms | 10, 21, 39 | 15, 25, 26 |
| False suspicions in all six | 0 | 0 |

## Gray failures

Simulated, the time until latency is normal after the busiest of four servers is impaired:

| Fault | Time |
|---|---|
| Syncs of 500 ms | 0: the followers commit |
| A CPU quota of 0.8 ms in 100 ms | 62 ms, by suspicion |
| A delay of 40 ms | 45 ms: its onset is a silence that exceeds the timeout |
| 30% loss | 1,652 ms, and 179 ms once bad links move leadership after 125 ms. 355 ms with 50 rooms a server, not 15 |
| 15% loss | 470 ms |
| A delay of 18 ms | 1,483 ms; see below |

The round trip's estimate rose by 0.2 ms a heartbeat, so that no stall looks like a delay, and an idle link has only 100 a second. In a smaller
scenario that took 1,325 ms. Letting it rise by a fifth of the elapsed time gave 675 ms, although leadership moved after 357 ms: the successor had
inherited a schedule that was 18 ms late, from delayed reports. Subtracting half of the round trip from each report gave **390 ms**. Real
processes gave 337 and 361 ms, and 1,225 ms in a run beside seven others, against 1,547 ms before.

## Fewer copies

Simulated. The failovers are five deaths with 24 rooms of clean links, at window 8 and 20 to 72 ms RTT and at window 12 and 60 to 135 ms.
The bytes are those of `mixed-networks.toml` with 60 rooms for 20 s.

| Copy at most | More uplink datagrams | Worst stall p99, ms | Frozen frames | Uplink bytes a second at window 8, 12, 30 |
|---|---|---|---|---|
| Every second input | 50% | 52 | 0 | 7,186, 6,475, 5,055 |
| **Every third** | 33%, and none up to 28 ms RTT | 54 | 0 | 6,440, 6,103, 5,061 |
| Every fourth | 25%, and none up to 45 ms | 70 | 0 | 6,078, 5,863, 5,062 |
| None | 0 | 169 | 1,080 | 5,298, 5,158, 5,015 |

Every third is the cheapest within 55 ms. A player with under 50 ms of slack cannot wait three ticks, and keeps every second, so the chosen rule's bytes lie between the
first two rows. Reserving 55 ms of the slack in place of 100 ms saved 8% at window 12, but stalled a 60 ms link for 84 ms.
At the default window the copies are under 1% of the uplink, so they are not what keeps it above 4.0 KB/s.

## Open

- A delay that leaves the round trip under 30 ms moves no leadership.
- At 150 ms RTT and window 30, latency was once normal only 529 ms after a crash. At `f15d712` that did not recur in 13 deaths,
  which took 250 to 259 ms. Its cause was never established, and a test now holds it under 300 ms.

## The cost on real processes

`example.toml` at 640 rooms and window 12, three alternating runs of each. The host starved the machine of CPU in all three runs
of `8b4c0d0` and in the second of `402d2b3`, so the CPU comparison is inconclusive. Before these levers, at `c3a2607`, an
undisturbed comparison gave 330 to 368 rooms per core against 335 to 354.

| | `402d2b3` | `8b4c0d0` |
|---|---|---|
| Failover stall p99, ms | 98, 106, 92 | 79, 84, 90 |
| Missed, % | 0.265, 0.260, 0.260 | 0.223, 0.223, 0.221 |
| Frozen, % | 0.234, 0.260, 0.228 | 0.255, 0.255, 0.278 |
| Uplink, KB/s | 5.0 to 5.1 | 6.3 to 6.4 |
| Rooms per core | 353, 292, 373 | 315, 292, 292 |
