# A large cluster's start congested itself

**Found by** a run on 1,000 machines ([diagnosis](forming-a-large-cluster.md)), and by a model tester with 400 processes on four cores (`fleet-known-1-cold-start`).
**This is a partial fix, and that script still fails.**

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

**Still open.** A round needs n² messages and an equal view on nearly all nodes, and a search tolerates only one silent server or zone.
