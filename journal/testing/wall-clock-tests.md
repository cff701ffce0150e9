# Tests on real time that failed now and then

**Problem.** Three submissions in a row failed CI, each on one or two tests with limits on real time.

| Test | Cause | Change |
|---|---|---|
| `timed_promise_cases_of_shard_2_pass` | The product: [a stalled server counted as full](../placement/stalls-are-not-capacity.md) | Fixed there. The test is unchanged. |
| `timed_a_room_leaves_a_slow_server_once_and_stays_if_all_are_slow` | The test, by reading: a stop that the host prolongs is a failover, after which the room rightly returns to its preferred server. The test counted that as a wrong transfer. | Each failover permits one handover, and it waits for the verdict's log line. `each_room_leaves_a_slow_server_once_*` has the exact counts on virtual time. |
| `ten_minutes_into_a_match_both_are_live_within_1500_ms` | [Other writers on the same disk](parallel-ci.md#no-build-beside-the-tests-on-real-processes) | The test is unchanged, and has a disk of its own. |

## A disk for each test

There is one disk, and running the 27 timed tests one after another would take over half an hour.

| Option | Verdict |
|---|---|
| A private `tmpfs` | My first version. A reviewer found it weaker: the product's own syncs cost nothing, so a new serial sync at a start would pass. |
| **A private `tmpfs`, and 1 ms for each sync from a preloaded library** | Chosen. The real disk's median was 0.65 ms beside builds, and its p99 21 ms. |
| ext4 on a loop device in that `tmpfs` | Not built. Its syncs are nearly free too. |

The archive's three timed tests keep the real disk, because they also check reads and writes. The simulations no longer run on the CPUs of `long-timed`.
A single extra sync on an event loop is invisible at 1 ms, as it was on the idle disk.

## Planted faults

One temporary build, in which an environment variable selects the fault. One run each. Without a fault, the same build passes these tests.

| Fault | Test | It fails with |
|---|---|---|
| A stall in the server | The slow server | One server reports slowness while all three are stopped alike |
| No server is ever found slow | The slow server | A timeout while waiting for the move |
| Every server is found slow | The slow server | All three report slowness |
| Extra syncs | The three of `restarts.rs`, on the private `tmpfs` | 1.54 and 1.63 s against 1 s, and 2.39 s against 2 s |

The patch was not kept, so the stall's length and the number of syncs are not on record. The last row shows that syncs cost time there, but not how few are noticed.

## The slow server on virtual time

With stops of 40 ms the rooms leave by a failover, once. Only stops of 27 ms, after shorter ones have raised the timeout, leave by the handover that the verdict starts.
With stops of 26 ms after 18 or 20 ms, three rooms changed their leader 7 and 9 times: they return to their preferred server until it has been found slow. That is open.

My first replacement dropped the count of moves on real processes altogether, and the reviewer refused that.

## A count that included new rooms

`a_new_leader_does_not_restart_the_wait_for_the_zone_of_a_voter_without_a_link` began to fail after a change of admission. I expected a late move. But all its rooms had moved after 21 s, and the one that it counted was created 24 s after the cut, and moved within 2 s.
The test now counts the rooms that are at least 2 s old, at the same time as before. It still fails if a new leader restarts the wait.
A reviewer accepted it by reading. Nothing asserts that such a room is left at the check, as nothing did before.
