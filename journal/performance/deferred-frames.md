# Deferred frames

**Problem.** On sockets the kernel takes most of a server's time, by the datagram, and 45 of a downstream datagram's 79 bytes were
headers. In 6 of 10 frames of a four-player room no roommate's input changes, so the client has predicted them rightly.

**Method.** Simulated: 100 rooms for 30 s, means over the seeds 71 to 74 (`mixed-networks`) or 71 and 72 (the others). Bytes include IP and UDP headers.

## How long

| `mixed-networks` | Bytes/s down | Freeze % | Missed % | Mean rollback | Probe p99, ms: changes | All frames |
|---|---|---|---|---|---|---|
| No deferral | 4,774 | 0.018 | 0.077 | 4.58 | 25.8 | 25.8 |
| **One frame** | 3,348 | 0.018 | 0.084 | 4.56 | 25.8 | 42.1 |
| Two | 2,729 | 0.023 | 0.079 | 4.55 | 25.7 | 58.5 |
| Three | 2,509 | 0.025 | 0.081 | 4.55 | 25.7 | 74.8 |

Two frames save a further 18%, but exceed the limit of 30 ms above the round trip for all frames, and an outage fills the window sooner.
They need only another `MAX_DEFERRAL_US`.

## What else had counted on a datagram per tick

- **The clock.** Its jitter estimates moved one step per report, so they slowed down, and 6 to 20% more inputs were missed. A report now counts for the ticks that it
  covers. Counting so for a route change too was wrong: five reports in a row are often jitter, and freezes rose from 0.018 to 0.026%. It now takes seven.
  With ten, latency stayed 5 ms too high for seconds after a real change.
- **The automatic input delay** took the unconfirmed frames for the rollback depth. It now leaves out those that were deferred.
- **Answers.** A leader answers a message 21 ms after its last datagram, which would have sent every deferred frame. It adds the deferral.
- **Hedging.** The silence timeout may grow by the deferral, but starts without it. The timeout for an uplink that does not arrive is unchanged:
  with the deferral added to both, the switch to a relay took 217 ms.

The deadline counts from the latest live datagram and not from the deferred frame, so a wait for a late player and a deferral never add up.

## Result

| Without, with deferral | Bytes/s down | Up | Freeze % | Missed % | Mean rollback |
|---|---|---|---|---|---|
| `mixed-networks` | 4,765, 3,345 | 4,892, 4,748 | 0.021, 0.021 | 0.080, 0.076 | 4.58, 4.57 |
| `analog-sticks` | 7,251, 6,712 | 7,082, 6,856 | 0.045, 0.049 | 0.114, 0.097 | 4.51, 4.51 |

Upstream bytes fall because fewer silences cause a hedge. **The cost** is a tick in a failover: the probes' stall in `leader-deaths` rose from 50 to 67 ms at p99,
with no missed input. The leader may die with a deferred frame, and its silence is noticed later.

## The checks

Where players have slack, `probe_change_latency_p99_ms` took over the limits of `probe_latency_p99_ms`, which became a gate of 50 ms at a
round trip of 20. Scenarios with a window of 8 or 10 and no fixed input delay defer nothing and are unchanged. Tests of a stall to within a tick keep their limits
and run without deferral. One test of a new address had passed only because its first datagram happened to carry checksums, and so
paid for an answer: at other moments the answer took up to 46 ms more than the round trip, with or without deferral. It now tries 18 moments.
