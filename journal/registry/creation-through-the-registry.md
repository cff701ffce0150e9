# Creation, keys and 404s through the registry

## The problem

Nothing recorded that a room or a key existed. A key was bound by Paxos among three directory owners that kept it in memory, and a denial needed a proof from every node.
So one dead server withheld every 404 for 75 minutes, and three servers that were replaced under new ids blocked half of the keys for five hours. A request without a key went through the same
protocol, and each coordinator or placement that it gave up on left a room that was listed: 300 slow requests listed up to 512 rooms.

## The comparison

Simulated: the control plane on virtual time, with 2 ms of round trip and a model of the rooms. After each fault, the running servers get 480 requests of each kind in 120 s. One run each.
A cell has the refusals and the slowest success. The old design is commit 54a09d53 with the same test, and no answer of either was wrong.

`cargo test -p framelog-cluster answers:: -- --nocapture`

| Fault | Design | New key | No key | Earlier key | Unknown room |
|---|---|---|---|---|---|
| None, 12 servers | Old | 0, 9 ms | 0, 9 ms | 0, 2 ms | 0, 100 ms |
| | New | 0, 14 ms | 0, 14 ms | 0, 3 ms | 0, 6 ms |
| Server 0 of 12 dies, the registry's leader | Old | 0, 237 ms | 0, 237 ms | 0, 162 ms | **475**, 100 ms |
| | New | 0, 337 ms | 0, 337 ms | 0, 330 ms | 0, 332 ms |
| Each other server of 12 dies | New | 0, 236 ms | 0, 236 ms | 0, 3 ms | 0, 71 ms |
| 1 of 3 dies | Old | 0, 237 ms | 0, 395 ms | 0, 163 ms | **477**, 191 ms |
| | New | 0, 298 ms | 0, 298 ms | 0, 292 ms | 0, 294 ms |
| A zone of 12 dies | Old | 0, 237 ms | 0, 397 ms | 0, 163 ms | **477**, 191 ms |
| | New | 0, 337 ms | 0, 337 ms | 0, 330 ms | 0, 332 ms |
| 3 of 9, in three zones, get new ids | Old | **237**, 143 ms | 1, 1,977 ms | **10**, 165 ms | **480** |
| | New | 0, 2,963 ms | 0, 78 ms | 0, 3 ms | 0, 69 ms |
| All 12 restart | Old | 0, 364 ms | 1, 171 ms | 0, 359 ms | 1, 521 ms |
| | New | 0, 360 ms | 0, 360 ms | 0, 299 ms | 0, 302 ms |
| 11 of 12 restart, and one dies | Old | **27**, 3,311 ms | 1, 171 ms | **28**, 3,309 ms | **480** |
| | New | 0, 360 ms | 0, 360 ms | 0, 299 ms | 0, 302 ms |
| 4 of 12 are cut off, and are asked | Old | 480 | 5, 3,389 ms | 0, 323 ms | 480 |
| | New | 480 | **480** | **477**, 3 ms | 480 |
| 1 of 3 drains, and returns empty as another dies | Old | 42, 3,321 ms | 0, 275 ms | 0, 203 ms | 480 |
| | New | **480** | **480** | **480** | 480 |

The registry is better after every fault that leaves a majority, at 5 ms more for a creation and one election if its leader dies. It is worse in the last two cases, by design:
the old answers there were the source of the second rooms. The last one needs one command.

The full simulator, with real rooms and its random faults, refuses more: 411 of about 10,500 requests in seeds 70000000 to 70000150, against 800 of 33,700 in seeds up to 70000400.
Those seeds spend much of their time without a majority, and the new ones also ask for unknown rooms, which the old design would have refused.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Who coordinates? | The node that got the request | A coordinator for each key merged concurrent retries, but needed a second one when it was slow, which was one source of the extra rooms. Twelve simultaneous requests for one key now start twelve rooms, of which eleven end at once. |
| Who registers? | That node too | A first leader that registers saves half a round trip, but two leaders of one request without a key would both succeed, unless each such request got a key's row. |
| May a refused id go to the next leader? | No | The first leader can still accept a duplicate of the order. One id would then have two logs. For the same reason an order names the leader's boot. |
| When is the registry asked about a room? | Only without a result or a leader | Every request for a running room would need the group. |
| What does a sweep do with a replica whose entry 0 may be uncommitted? | Reports it, and again once it has a leader | The room may have tokens, and only then does the replica know whether a player has joined. |
| Where does the import find the servers to await? | In a copy of the earlier `members` file, deleted after the key stage | Gossip rewrites the file and drops a silent server, so a restart during the import would have stopped awaiting it. The `voters` file has a subset of them. |

Room ids are now spread over all 64 bits. Three things derived a meaning from them. The directory's shard is still the top 16 bits, and no longer equals the key's. The creator's tag is gone.
A partial replay's id differs from its room's in two bits, and meets another of 30 million rooms with a probability of 2 in 10¹².

## Extra rooms

An extra room is now never registered, and its leader ends it. It still costs a commit and an archive record, just when the cluster is slow. So the time after which
a second placement is tried is at least three times the node's smoothed commit latency. With commits of 700 ms and 20 requests a second (simulated), 600 requests started 633 rooms, and none of the last 400 started a second.

A sweep cannot tell an extra room from a registered one, and adopts it while its result exists, for about a minute. The key goes to the live room, but the feed
reports both. A tester saw that on real processes; twelve concurrent requests in the cluster harness did not reproduce it. The fix is [an end reason of its own](../reviews/extra-and-lost-rooms-in-a-sweep.md).

## The rate on real processes

`lab/runner/examples/creation_rate.rs`: twelve servers with two threads each and the callers on one otherwise idle 32-core EPYC. Rooms have one seat and end after a second.
The registry's leader, or in the old design the first server, is killed halfway. Each row has three runs.

| Keyed creations | Design | p50 | p99 | Failures |
|---|---|---|---|---|
| 2,000 a second for 10 s | Old | 4 ms | 221 ms | None |
| | New | 11 ms | 257 to 261 ms | None |
| 8,300 a second, the first 5 s | Old | 7 ms | 92 to 150 ms | None |
| | New | 17 ms | 108 to 150 ms | None |
| 8,300 a second, from 5 to 10 s | Old, with the death | 16 to 80 ms | 233 ms to 9.6 s | In two runs |
| | New, before the death | 19 to 20 ms | 30 to 34 ms | None |
| | New, with the death (runs of 10 s) | 30 to 84 ms | 346 ms to 4.4 s | In one run |
| 8,300 a second for 60 s | New | 5 s | 8.7 to 8.9 s | Most, from about 15 s |

**The target, a p99 under 100 ms for 60 s without a failure, is missed.** The collapse comes after 110,000 to 125,000 rooms, before the leader's death. The servers then use
22 cores, as many as they have node threads. The cause is not known. Ended rooms that wait for their archive on one shared disk are a guess. No repeated key got a second room. [It was an election storm](../scale/creation-rate.md).

## What failed

- **Doubling the delay after each placement** missed the limit of 1 s beside two badly linked servers: all three suggestions were from before the advisers had noticed, and the fourth came too late.
  The first three now follow each other by 300 ms, and the third is a fresh suggestion.
- **A refusal at capacity took 60 ms,** because it waited for the delay between two rounds of suggestions. The existing test of 20 ms caught that.
- **A full cluster refused too early,** after a zone's loss (6 of 50) and in a burst that fits exactly (1 of 12). The old code had the same rule, and passed by its seeds. A silent adviser or a full leader now leads to fresh suggestions.
- **A room began with two copies** 0.7 s after a restart of all servers, because an adviser had not yet heard of the third (simulator seed 70000077). The old key search had hidden that by its delay.
- **A sweep failed creations at once,** although most take under a second. Requests now repeat until their deadline.
- **The switch could not land alone.** Without reported ends, an expired room gave 503 for good, and without a drain that waits for its vote, a scale-in lost the majority.

## Replaced tests

In `crates/cluster/tests/cluster`, unless named. Each asserted a rule that the registry replaces.

| Test | Now |
|---|---|
| A minority creates rooms, for 30 minutes, and the majority does not deny them (`denials`, `handover`, `lost_keys`, `membership`) | A minority creates none and names the servers; rooms behind a partition are never denied |
| Unknown rooms give 503 beside failed servers, and 404 once those rooms have expired (`denials`, `handover`, `lifecycle`, `lost_keys`) | They give 404 at once, and a registered room never does. The tests of the lists of unconfirmed nodes are deleted |
| Keys give 503 while their holders are away or stalled (`handover`, `lost_keys`) | They return their room |
| Concurrent requests start one room | They get one room, and the others have ended |
| Owners or a search choose among a dead coordinator's rooms | A retry succeeds after the first server has died with two rooms started |
| Two lists of voters meet and merge | Deleted: formed clusters never merge |
| Keys resume by themselves after a zone's loss beside a drained or failed zone, after two of three drain, and after the loss of two zones | They resume after one `recover` |
| Three of seven die at once, and a later departure makes no minority | Deleted: those can be three of five voters |
| After a gradual full stop, any three with the last bind keys | Any four of five, or two of three, do |
| Six of nine servers exit 650 ms into their drains | They exit when their drains permit |
| `a_preference_does_not_keep_returning_…` (simulator) allowed 8 takeovers in all | At most one after the first 3 s. Other room ids showed up to 21 in those, from duelling candidates, which is now a known issue |
| Two simulator tests whose preconditions held by a few milliseconds | The matches of `an_ended_room_is_under_replicated_…` last 3.5 s of the run's 4 s, and `a_drain_waits_for_a_move_…` gives the move 380 ms to start, not 280 |
| The simulator excused a second room whose key's holders had lost their disks or been down for 10 s | Only after a sweep or a second founding. It now also asks for unknown rooms and for conflicts |
