# A large cluster's start congested itself

**Found by** a run on 1,000 machines ([diagnosis](forming-a-large-cluster.md)), and by a model tester with 400 processes on four cores (`fleet-known-1-cold-start`).
The first attempt was not enough; the second is below.

**Cause.** The cluster harness now has a shared budget of messages for each step. With 400 nodes and four times their idle traffic, the queue grew without end. Once it
exceeded the probe period, every probe failed. Each suspicion was challenged four times a second, each challenge raised its subject's generation, and each new
generation discarded a round of confirmations and made all digests differ.

| Change, added one by one (simulated) | Result |
|---|---|
| Limits on sent and pulled records; requests clocked by confirmations | 1.6 million messages queued after 25 s |
| A batch of requests waits for the previous one | 420,000 after 17 s, still growing. Over half of the traffic was records |
| Probes, suspicions and challenges wait longer by the measured queueing delay | At most 84,000, and none after 18 s. Keys succeed after 16 s |

**Fix.** A node sends at most 40,000 records a second in answers to digests. Unanswered requests defer a round's next batch. While the last two peers took over 300 ms to
answer a digest, gossip's timers and the digest interval grow with that delay.

Stricter limits slowed a healthy start of 240 servers, which `each_member_adds_few_bytes_to_the_heap_of_a_server` showed as 384 bytes in place of 296. So the limit on pulled records is gone,
any reply clocks a round, and the burst is a whole second.

**Test.** `slow_cold_start_of_400_servers_on_shared_cores_ends_within_30_seconds` fails without the fix.

**On real processes,** with the stricter limits and on four cores that other work also used, one run each: the seeds of 250 servers stayed at 10 MiB in place of 122 to 205, and after 39 s
creations got 201 or `at_capacity` in place of `timeout`. 400 servers still refused keys after 60 s. The final limits have not been measured there, nor on idle cores.

**Cost.** While queues exceed 300 ms, a dead node is listed as down up to about 20 s later. Failover does not depend on that.

## The second attempt

I counted each process's messages by type, which showed causes that the harness does not have. Real processes, 400 on four cores, one or two runs each:

| Cause, fixed one after another | Keys succeed after |
|---|---|
| At the start (release build; the others are development builds) | Not within 30 s |
| Confirmations and searches were repeated at a fixed rate | Not within 30 s; three nodes stayed down |
| So were readiness requests, and each node's digests to seeds and failed nodes | 22 s |
| Searches had no backoff, and each capacity report recomputed admission | 24 s, 14 s |
| **Each starting thread asked every node for its load every 250 ms**, only to learn whether it had joined (`quarantine.rs`) | 13 s, 13 s |

I took the last one's 300 requests a second for searches, until the counts of single servers showed that all sent equally many.

**What failed.** The backoff toward the seeds stopped most of 1,000 servers from joining: a link closed after 400 ms, and a busy seed's introduction came later. A link to an unknown boot now
stays open for 5 s. `each_member_adds_few_bytes_to_the_heap_of_a_server` rose to 347 bytes. The send queue was cut to 16 KiB each second and seems to regrow at each path probe, so the result depended on
when the run ended. The queue now keeps 32 KiB.

**Tests.** `the_wait_for_the_cluster_asks_only_the_local_node`, `a_link_to_a_seed_stays_open_for_a_late_introduction` and `a_cold_start_of_200_slow_servers_binds_keys_within_15_seconds`. I first gave
the last a cost of 1 ms a message, at which a seed keeps failing with and without the fix; it now has the load of the 1,000 real machines. With 108 µs for each message, 1,000 simulated
servers refused 5 of 150 keys in the first 15 s, and none through a crash and a pause.

**1,000 real processes are not shown to work.** Beside other work they got 4.7 cores, and refused keys for 79 s. When they then got about 7, 996 were ready within 21 s. 400 idle servers
already used the four cores. The tester's script has not been run again since the last three changes.

**Cost.** A server that has not found its seeds asks up to once a second, not ten times. A round of confirmations still needs n² messages.

**A later run of 1,000 processes,** at `7d51521` on about 13 cores of a saturated machine: keys worked after 16 s, and all servers were ready after 27 s. With ten crashes and ten pauses no frame
was lost or changed, but the run failed. It admitted 167 of 199 rooms, stalled for 2.5 s, and left one room stuck.

## The stuck room

Only that run's report was kept, so this is an inference. The room was among the first 50, and so started about 7 s into the run. Its 1,031 frames take 17.2 s, and the ten servers crashed at 24.5 s. It therefore stopped at the crash.
The report's later times are those at which the starved load generator read its backlog. The likely cause is that two of its replicas crashed and returned with empty disks, as in the scenario for 1,000 machines. That is outside the guarantees,
and the run ended before the clients' pause timeout.

Runs of 100 processes with ten random crashes and ten pauses:

| Disks | Cores, shared with other work | Result |
|---|---|---|
| Empty | 4 | One of 124 rooms stopped at the crash for good, and one from just before it answered no join |
| Intact | 4 | None did. Rooms paused for up to 6 s, until the servers were back |
| Intact, two runs | 2 | 21 and 43 rooms counted as stuck. The load generator was up to 17 s late in the first, and still reading confirmed frames when it ended |

`scenarios/cold-start.toml` therefore crashes one server, the busiest.

## 1,000 processes on 32 cores

`framelog run scenarios/cold-start.toml --size cluster`, once, with a release build of 7b24da7 on an otherwise idle machine. All servers became ready within the runner's 60 s. 237 of 243 rooms were admitted, and all of those played to their end
through the crash and the pause, with no violation. The rooms that the faults hit stalled for at most 163 ms.

The run still failed: other rooms stalled for up to 600 ms, 6 to 10 s after the crash, and the load generator itself stopped for 279 ms. Up to 886 threads were runnable. The likely cause is the round of confirmations
between all pairs of nodes that follows a failure, here a million requests on one machine. That was not profiled.

With 500 servers the same scenario held every gate, once: all 243 rooms were admitted and completed, and the longest stall was 189 ms. No size in between was tried.

## What the voters cost

A run after the [agreed voters](../registry/agreed-voters.md) admitted 228 of 243 rooms and stalled for 1,545 ms. In the cluster harness (simulated), with 1,000 servers and 108 µs for each message:

| Messages | All start at once, first 20 s | They start over 5 s, first 25 s | A crash and a restart, 20 s |
|---|---|---|---|
| All | 6,185,052 | 4,982,750 | 3,814,022 |
| Rounds of confirmations | 4,149,658 | 2,500,558 | 2,332,997 |
| Voters, without relayed copies | 68,959 | 107,220 | 65 |

So their traffic is not the cause: each node asks each of the 31 once. The crashed server was not a voter. 7 of 200 keys were refused in the first column, and none in the others.

Their work may be. In each tick of 50 ms, every node searched its member list twice for each voter. In a profile of the harness with 400 servers, the voters had 250 of 1,173 samples.
They are now looked up only when the view has changed, and have 86 of 901 (one run each). The messages of a start of 150 servers are the same in number, second by second. No test guards this cost, and its effect on 1,000 real processes is not measured here.

**Later runs of 1,000,** one each, by the same method. Both fail the stall limit, and neither had a violation.

| Commit | Admitted and completed, of 243 | Longest stall, ms |
|---|---|---|
| 811a094, the first with [agreed voters](../registry/agreed-voters.md) | 228 | 1,545 |
| c2800ff, which looks up the voters only when the view has changed | 237 | 781 |

At c2800ff the rooms that the faults hit stalled for at most 158 ms. The longest stalls came 22 s after the crash, in other rooms, and the run had 2,173 false suspicions. The cause is still not profiled.
