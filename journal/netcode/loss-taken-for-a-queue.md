# Random loss was taken for a queue, and turned the repeats off

**Open: the fix below, `c7258c5a`, was undone with its test.** With it, a test of the rooms met [a fault of relays](../failover/relay-oscillates-behind-a-small-mtu.md), which has to be fixed first.

**Found** by the simulation `random_loss_freezes_no_more_than_the_reference`. Its case of 64-byte inputs, 10% loss, 150 ms and
a window of 30 frames began to fail when a change to checksum acknowledgements shifted the random stream. One player froze
eight times, for 26 ticks in all. About 5 of 64 seeds had such freezes before that change too.

**How it showed.** The frozen player's downlink fell from about 75 kB/s to 18 kB/s in the match's third second, and took
30 s to recover. Its roommates stayed at 75 kB/s. Its datagrams carried almost no repeats, so each loss was a gap, and
each gap got one repair. A lost repair cost a second round trip, and that used up the window. Seeds 11 and 54 had the
same fall. In seed 10 the repeats paused for about 350 ms.

**Cause.** The send window timed one entry until the client reported that the stream had reached it. If that datagram or its
acknowledgement was lost, a later one ended the sample. With 10% loss the room often waits for an input, so the next datagram
can be 33 to 50 ms later. `RepeatCredit` takes 40 ms above the minimum for a delay: one such sample pauses large repeats, and
two in a row reduce the allowance for 255 round trips. The link had no queue at all.

**Fix.** A round trip also records when the next three entries were sent. While the client reports loss, the sample starts at
the newest of them that the acknowledgement covers. A real queue delays that entry too, so it still shows. The correction never
lowers the minimum. Eight send times were tried first, and exceeded the 320 bytes of a `Connection`; three fit its padding.

| Seeds 1 to 64 of that case, simulated | Before | After |
|---|---|---|
| Seeds with a freeze | 5 | 0 |
| Frozen ticks | 40 | 0 |
| Missed ticks | 50 | 41 |
| Mean of the longest stall, ms | 117 | 111 |
| Downlink per player, kB/s | 76.4 | 77.2 |
| Uplink per player, kB/s | 36.6 | 36.3 |

On seeds 65 to 256, which played no part in the fix, the seeds with a freeze fell from 12 to 1 and the frozen ticks from 56 to 2.
Missed ticks rose from 88 to 124 there; that was not examined. Of all 256 seeds, 2 missed a gate before and none after.

**Wrong guesses.** That the checksum change had added traffic, because this seed's uplink rose from 36.6 to 37.5 kB/s: the
mean of 64 seeds with that change is 36.6. That the client's clock or input repeats froze it: the trace showed only downlink gaps.

**Not covered.** A sample is still too long if the timed entry and the next three are all lost, or if acknowledgements are lost
while the room sends nothing new.

**Tests.** `a_round_trip_excludes_the_wait_for_the_datagram_after_a_lost_one`, and the simulation above, unchanged.
