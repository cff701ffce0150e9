# Timeouts follow the round trip

**Problem.** With 80 ms between zones, `distant-zones.toml` had about 1,000 changes of leader in 40 rooms. Every timeout was a constant chosen for 1 ms. A handover's
40 ms ended before its target's vote request could return, so the old leader appended again and the target's log was no longer the best. A voter's 100 ms ended about when
the winner's first append arrived, and a loser's backoff of 15 ms long before. A recovery's backoff never grew, because it was computed from the term, which is 0 in every recovery.

**Options.**

| Option | Verdict |
|---|---|
| Constants for 250 ms | Not built: every failed handover or dead candidate would cost nearby zones half a second |
| Double each timeout after a failure | Not built: every room would learn the distance again, by failing first |
| **A margin plus the measured exchange** | Heartbeats already measure the round trip, once per pair of nodes |

Repeating a poll is harmless, so its interval ignores the round trip, and one slow member does not delay the retransmissions between the other two. Suspected members
do not count either. The backoff now starts with a whole round trip, and counts epochs as it counts terms. The permitted lag of a handover's target or a learner was
16 entries, which is less than 120 Hz has in flight at 250 ms, and follows the round trip too.

One procedure with seven phases had served elections and recoveries. It is now a candidate that polls and then enters `election.rs` or `recovery.rs`, and `voting.rs` for the other side.

| Round trip | Version | Changes of leader | Matches completed, of 40 | Longest stall, ms | Latency normal after, ms |
|---|---|---|---|---|---|
| 80 ms, simulated | `402d2b3` | 991 | 40 | 216 | 32,190 |
| 80 ms, simulated | New | 42 | 40 | 132 | 1,491 |
| 80 ms, real processes, one run on a busy machine | New | not counted | not recorded | 152 | 1,172 |
| 250 ms, simulated | `402d2b3` | 1,632 | 27 | 7,120 | 7,220 |
| 250 ms, simulated | New | 40 | 40 | 387 | 3,273 |

The old stalls are by the old checker, which looked only at the first second after a fault. The parts were not measured one by one. At 250 ms a handover stalls for one and a half
round trips, so elections settle there but the 300 ms promise does not hold. In 200 schedules each with up to 250 ms and syncs of up to 40 ms, a handover took 1 ballot, and
a leader's return during the election or a recovery by all nodes at most 3.

**Two mistakes.** A handover's order at first still went out after a fixed 10 ms. With syncs of 5 ms it sometimes overtook the target's sync, and the stall was 40 ms instead of 28.
It now allows for the sync. The leader first refreshed its timeouts only when one fired, which is never while entries flow. A handover test whose links slowed down in mid-match found that.

**The window also assumed a short round trip.** 16 KiB per round trip is 68 KB/s at 241 ms, half of what the largest room appends, so such a match hung (seed 2112954).
The window now follows the exchange too.
