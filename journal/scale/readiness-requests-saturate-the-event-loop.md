# A scale-out stopped the event loops of busy servers

**Found by** CI. In `rooms_and_keys_are_found_while_three_servers_with_40000_results_become_twelve` the wait for readiness failed, although it took about 2 s on
the developers' machine. Only the backtrace was kept, and not the message, so it is an inference that CI met the cause below.

**Wrong guesses.** A race in the start of nine servers, a lobby whose move awaits a player, and slow syncs. 130 scale-outs with up to 2,000 results, with
paused processes and stalled syncs, were all ready within 7 s. They had too few rooms.

**How it showed.** With 10,000 to 25,000 rooms that had just ended, and shared cores, the old servers answered "the event loop of thread 0 does not respond".
The new ones listed them as down, and the archive began to copy every record.

**Cause.** An ended room keeps its replica for a minute. Each readiness request took a pass over all replicas, and each request for a
[directory confirmation](../registry/directory-confirmations.md) another, to find the uncommitted ones: 48% and 11% of a profile. Nine nodes ask 20 times a second each.
Once the passes take longer than the interval, requests arrive faster than they are answered, and the work that would end them does not run.
The [limit on the sender](cold-start-congestion.md) does not help, because it is per sender and ignores the receiver's size.

**Fix.** The receiver queues readiness requests, one for each sender, and answers them in order at 500,000 visited rooms a second. An answer is still computed
at one instant, when it is sent. Dropping the excess instead would have starved the senders with an unlucky phase. The room table lists its uncommitted
rooms, which also takes that pass out of each page of a listing.

**Measured** on real processes: six scale-outs from 3 to 12 at once on eight busy cores, once before and once after.

| Ended rooms | Faults during their creation | Seconds until all were ready, before | After |
|---|---|---|---|
| 25,000 | None | 26.9 | 2.5 |
| 16,000, twice | Pauses of up to 0.5 s | 17.0, 27.1 | 2.2, 3.1 |
| 12,000, 12,000, 10,000 | Syncs stall for 0.7, 3 and 7 s, also afterwards | Over 70, 67.8, over 70 | 3.1, 4.9, 2.2 |

**Cost.** A node with 1,500 replicas answers 333 requests a second, so after a restart of 1,200 such nodes one round takes 3.6 s (computed).

**Tests.** `answers_visit_about_500000_rooms_a_second_and_reach_all_senders_equally` fails without the limit. The test that found the bug is unchanged.
