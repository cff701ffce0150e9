# Checksums that differed equally in both halves counted as equal

**Found by** a tester. A duel reported `score_0 << 32 | score_1`, and its games credited a knockout to different seats. The result was `agreed`.

**Cause.** The client sent only the XOR of the checksum's halves.

| Option | Finding |
|---|---|
| Mix the 64 bits into 32 | A released game beside a new one would differ on every frame |
| Mix only in rooms whose clients all can | A backfill or a relaunch can bring a released game at any time |
| **Also send the high half** | Exact. Released servers ignore it, and released games omit it. |

**Fix.** A batch has the high halves as an optional last field, without trailing zeros. Two reports match if their XORs are equal, and also their high halves if both have one.
That is not transitive, so the leader groups the full reports first. A released game's report that matches several groups has no vote. The reports that replicas store for a
new leader have the same optional field, and those of earlier releases decode without it. The Bevy plugin shortened 128 bits to 64 by the same XOR, and now adds a hash of the high bits that leaves the 32-bit XOR unchanged.

**Cost.** Four more bytes for each checksum above 2³², which is 240 B/s of uplink at 60 Hz, and up to 4 for each batch. A leader keeps 9 bytes instead of 4 for each of 256 frames and each token.
A pair with a released game is still compared by 32 bits.

**What I missed.** While a roommate is absent, the leader forwards each present seat's reports to both followers, and the high halves doubled those bytes. `saturated-storm.toml` then failed.
Now only the first present seat's reports carry them, until there is a difference, and a repeated report adds its high half under a new leader. So a seat that is gone by then can lose its vote, or be compared by 32 bits if that first seat's reports are lost too.

| Simulated, seeds 1 to 8 | Catch-up p99, mean and seed 1 | Longest stall of seed 1 |
|---|---|---|
| No high halves | 749 and 819 ms | 196 ms |
| All forwarded | 811 and 1,085 ms | 320 ms |
| Those of one seat, and [the wait for resends](../failover/resend-wait-adds-to-a-wait.md) | 758 and 885 ms | 244 ms |

**Tests.** `repeated_report_adds_its_high_half`, `checksums_differ_in_all_64_bits_and_match_those_of_an_earlier_release`, the failovers and restarts of `check_comparison_after_leave`, and `attachment_of_an_earlier_release_has_no_high_halves`.
