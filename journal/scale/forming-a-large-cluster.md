# Forming a large cluster

At `e7d7ba1`, 1,000 single-core servers on 1,000 machines (`scenarios/machines/small-nodes.toml`) were started together with three seed addresses, 22 s
before the load. In three minutes they admitted none of 8,203 rooms. 18 such machines had worked. **This entry is a diagnosis.** [Later changes](cold-start-congestion.md) address causes 1 and 4, and [relays](../registry/fleet-known-2-two-servers-stop-keyed-creation.md) the missing links in 2 and 3.

- The joining nodes overloaded the seeds, which answer every digest with the whole member list, without a rate limit.
- About 90 nodes then alternated between down and alive. The completeness rounds need the same member list on nearly all nodes, and the lists kept changing.
- Without a finished round, a creation with an idempotency key needs an answer from all nodes but one server or one zone. 97% is not enough.
- **Every creation of the load generator has a key** (`lab/population/src/room.rs`). In simulation, creations without one succeed in that state.

## Evidence from the real run

Times are from the start of the servers. The metrics are one scrape at the end, which 940 servers answered.

| Subject | Measured |
|---|---|
| First log line of each seed's event loop | after 111 to 137 s; the seeds warned "not ready" to the end |
| Sent by each seed in the 120 s of measurement | 8,700 to 9,300 packets a second of about 1,050 bytes, with 11 to 13% of the core for the server and 29 to 34% stolen |
| Peak resident memory | the seeds 757, 659 and 444 MiB; the median server 27 MiB |
| Servers that warned "not ready" | 515 after 10 s, 511 after 40 s, 3 after 50 s |
| 723,115 lines "a node is down" | 95% name the same 91 nodes. In the first 40 s there were 1,686, of which 1,560 name a seed |
| Event loops that did not answer the scrape in 1 s | 60, with the three seeds; 55 of them are among the 91 |
| Nodes listed as alive | 966 to 969 (5th to 95th percentile), so the lists differed |
| `framelog_ready` | 0 on 730 of 940 |
| Rooms that reached a WAL | none: each of the 940 has 42 bytes |
| Directory records, without any room | 601,312, or 73 for each key of the whole run. A key has three owners, and a promise lasts 10 s |
| The 49 machines that sent over 3 MB/s | 225 of 829 MB/s, at 1,071 bytes a packet; 33 of them did not answer the scrape |
| The other 951 | 2,036 packets a second each, of 312 bytes |

The network delays a packet by up to seconds on a link that has been idle for 30 s. It reported missing links on machines 1 (a seed) and 631. Server 631
received a third of the median number of datagrams, and only three lines name it as down: an indirect probe suffices to stay alive.

## Reproduction

Simulated, with `crates/cluster/tests/cluster/harness.rs` at `e7d7ba1`, one run for each row. All nodes start at time 0. In the first second of every 5 s
there are ten creations with a key and ten without. The harness got these additions, which are not committed:

- **Send cost.** Each message occupies its sender for a fixed time. Until all are sent, the node runs no timer and reads nothing, and up to 8,192 messages
  wait for it. 108 µs is the real seeds' packet rate. 13 µs is their CPU time for a packet, and stands for a thread with a core of its own.
- **Idle links.** A link between two servers that is new, or was idle for 30 s, holds its messages for a uniform 0 to 2 s. The distribution is a guess.
- **Missing links.** A server exchanges nothing with 80% of the servers after the first 20.
- **Slow nodes.** A node receives everything 4 s late.
- **Rate limit**, a prototype of fix 1. A node answers digests with at most 20,000 records a second, in bursts of 100 ms, and otherwise sends no records.

| Servers × threads | Conditions | Created with a key, of 10, in each 5 s | Without a key |
|---|---|---|---|
| 1,000 × 1 | none | 10, 10, 10, 10 | all |
| 1,000 × 1 | 108 µs | **0, 0, 0, 0** (stopped) | all |
| 1,000 × 1 | 108 µs, rate limit | 9, 10, 10, 10, 10, 10 | all |
| 1,000 × 1 | 108 µs, idle links | **0, 0** (stopped) | 5, 9 |
| 1,000 × 1 | 108 µs, idle links, rate limit | 0, 10, 10, 10, 10, 10 | 6, then all |
| 250 × 3 | 13 µs | 10, 10, 10 | all |
| 250 × 3 | 13 µs, idle links | 4, then 10 until 50 s | 9, then all |
| 250 × 3 | 108 µs | **0, 0, 0, 5**, 10, 10 | all |
| 250 × 3 | 108 µs, idle links | **0, 0, 0** (stopped) | 4, then all |
| 250 × 3 | 13 µs, two servers with missing links | **3, 1, 0, 3** | all |
| 100 × 1 | two servers with missing links | 3, 2, 2, 7, 5, 10, 6, 6 | all |
| 100 × 1 | ten slow nodes until 40 s | 0, 10, 9, 2, 5, 5, 2, 1, then 10 | all |

The stopped runs took minutes for each 5 s, and time ran out. So the start of the failure is reproduced, but not its three minutes, nor its spread to 90 nodes.

## Confirmed causes

**1. Answers to digests have no limit** (`Membership::handle_message`). An unsettled node sends a digest to each of three absent seeds every 100 ms, without
backoff: 10,000 a second for each seed. A joining node differs in all 32 buckets, so each answer is the whole list, in tens of datagrams. A turn of the event
loop reads up to 16,384 peer datagrams, twice if it is slow, and queues all answers before it sends one. The later the answer, the more duplicate digests wait.
With the send cost alone, a simulated seed queued 255,000 messages in 5 s, and the longest backlog was then 26 s. The rate limit by itself removes the
failure: 24,000 messages, no backlog, and 38 kB a second from the mean node instead of 249.

**2. A completeness round needs nearly every node, with an equal view** (`ConfirmationRound::is_finished`, `list_pending_shards`). A holder confirms only if its
`running_fingerprint` equals the requester's. A node that went down in the last 10 s is awaited too, although it is not asked. After 15 s the round may omit one
server or one silent zone, but the three seeds alone were in three zones. A node that is declared down discards its result. Until its first round has finished,
a node is not an established owner of any shard, even in a new cluster that has never had a room.

**3. The fallback needs nearly every node too** (`Coordination::poll_prepare`, `SearchResult::is_exhaustive`). Without two established owners, a creation with a key
sends `SearchKey` to all nodes. Two silent servers in different zones make the search inconclusive, and it is repeated until the timeout of 3 s. The 601,312
directory records show that the real run searched. The rule prevents two rooms for one key, but it tolerates the same one fault at 1,000 servers as at 3.
Two servers with missing links are enough without any overload, and gossip does not remove them. The real run had two, though both were in one zone.

**4. An unfinished round has no backoff.** It sends up to 32 requests every 50 ms: with the replies, 1,280 messages a second from each node. Each request with another
fingerprint also calls `request_sync`, which shortens the digest interval from 2 s to 100 ms, and one differing record costs a bucket of about 31. Messages and
bytes a second from the mean simulated node, of 1,000:

| | Completeness | Member records | All |
|---|---|---|---|
| First 5 s at 108 µs | 553, 7 kB | 215, 229 kB | 899, 249 kB |
| Second 5 s at 108 µs, with idle links | 1,147, 22 kB | 59, 55 kB | 1,373, 105 kB |
| Converged | under 5 | under 5 | 61, under 2 kB |

**5. Equal `--seeds` do not give equal hashes.** This bug is separate, and was found by reading. `resolve_seeds_periodically` adds the server's own address to the
list before `ClusterIdentity` hashes it "as given". So `has_same_seeds` is false unless both servers are seeds. All 276 warnings of "another cluster" are between
one of the ten servers that restarted with an empty disk and another server, and none precedes that restart. They were rejected by the peers that
contacted them, and could rejoin only through the overloaded seeds. The warning's advice, to give the servers the same `--seeds`, had been followed. The harness passes the list unchanged,
so its tests cannot find this.

## Guesses

- That the real rounds never finished. No metric shows a round; it follows from the code, the differing lists, the searches and the 730 servers that were not ready.
- That the real traffic was mostly completeness messages by count and member records by bytes. The packet sizes and the simulation agree with it, but no metric
  counts messages by type. Nor does one count refusals by reason, so `Timeout` is inferred.
- That the other 90 nodes were overloaded like the seeds. A slow node has an old view, each of its 640 requests a second makes the receiver send it a digest, and it
  answers each with many buckets. The 49 machines that sent full packets fit that. Idle links and stolen CPU time may have caused suspicions as well.
- Why release 0.1.0 ran 600 servers. It has no completeness rounds and asks one seed at a time, which is a fifth of the digests for each seed. It was not run again.

Wrong guesses: that the cluster had split (the warnings began after 70 s, and every list that was scraped has about 1,000 nodes); that `is_settled` stayed false (it is
set at most 3 s after a node knows three servers); that creations without a key failed (none was sent); and that idle links suffice (at 13 µs they cost 5 s).

## 250 servers of 3 threads

Each thread is a node, so these are 750 nodes with the same three seed threads, and all five causes apply. In simulation they form within 10 s if a seed thread has
a core of its own, also with idle links. At the small machines' packet rate they refuse keys for 20 s, and with idle links too the backlog reached 17 s. So they
will probably form on 8-core machines, by a margin that is not measured. Two machines with missing links, in different zones, made 33 of 40 creations with a key fail.

Until the fixes exist: start the seeds first and the others in small groups, replace machines with missing links, and start the load only after all servers are ready
and creations with a key succeed. This procedure is not tested.

## Proposed fixes, in order

1. **Limit the records that a node sends a second**, and back off unanswered digests with jitter. Only the limit was tried, and only in simulation. Also bound the peer
   send queue and the duration of a turn, so that no request type can stop the timers.
2. **Back off completeness requests for each peer**, and do not request a digest for every differing fingerprint. Raise the bucket count with the cluster's size.
3. **Hash the configured seeds without the server's own address.** Test it on real processes: a server restarts with an empty disk while the seeds are paused.
4. **Make a key depend on a bounded set of nodes.** This is the root cause of the refusals, and it needs a design and a model check. Ignoring a percentage of silent
   nodes is unsafe, since two of them can hold a room's only copies. One candidate is to store a shard's bindings durably on its owners, so that a new owner needs
   only a quorum of the previous ones. Another is to exclude only the shards for which the silent nodes can be a quorum.
5. **Count messages by type and refusals by reason**, and export the age of the current round and the number of nodes that it awaits.
6. **Give the harness a send cost**, and test formation with it. Its test of 1,000 servers passes because sending takes no time.
