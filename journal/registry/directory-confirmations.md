# When an owner may say "no such room"

**Problem.** Going from 3 to 12 servers with 40,000 retained results gave 404 for rooms that existed, and second rooms
for one key. `rooms_and_keys_are_found_while_three_servers_with_40000_results_become_twelve` gets the 404 from `402d2b3`
on real processes. A new owner waited for the holders' confirmations, but only for 15 s. Holders published one room a
message, 1,600 a second, in the order of their ids, which is 25 s for 40,000 (computed).

Reading the code for other timers that end in a denial found four more wrong answers:

| Case | Fix |
|---|---|
| An owner that inherited a shard called it complete after 10 s, with no confirmation at all. | Departures start a round of confirmations too. |
| Replicas that had restarted, and did not know their commit index yet, answered "unknown room". | They answer "unreadable", which is 503. |
| A key is promised for 5 minutes after its room ends, but replicas last 60 s. Then only the owners knew it, and never passed it on. | Owners forward their keys when a shard's owners change, and a drain waits for that. |
| A new room counted as missing if its publication took over 100 ms. | An owner that accepted the binding denies nothing until a holder publishes. |

## Options (on paper)

| Option | Why not |
|---|---|
| A longer timeout, or faster publication alone | It moves the size at which answers go wrong. |
| Ask every node before each 404 | It needs no state, but costs N messages for each expired room that a backend polls, and for each new key. |
| Remove the timeout and keep the old confirmation | That required a holder with nothing in flight and no uncommitted replica. One sick owner then blocks every confirmation in the cluster for good. |
| **Confirm with exceptions, from one queue for each owner** | Chosen. |

A holder confirms once its member list equals the owner's, and names up to 128 shards that are still in flight. It ignores
the one other server that is furthest behind, since two owners have each of those records. A round costs 2N messages on
each node after a departure or an arrival. Batches carry
about 55 results, live rooms first.

Two timers remain, and neither is enough alone. A round goes on after 15 s without one server, or one silent zone, and a
failed node is awaited for 10 s. In both cases every other node has confirmed, and a room has a second copy among those.
After three servers fail across zones that is no longer so, and unknown rooms give 503 until the servers return or
whatever they held has expired.

On real processes, the first run with 40,000 results had no wrong answer, but 10 of its 15 requests got 503, and the test
passed. It now allows 1%. That run kept no logs, so its cause is not established; it had one file for each result. With
the packed archive, none of 9,471 requests in the 30 s after the scale-out got 503 or a wrong answer.

## Creation beside a sick server

Real processes on a busy machine, one run each: 400 requests in 20 s to healthy servers, half with a key.

| Fault | `402d2b3`: failed, longest success | Now: failed, longest |
|---|---|---|
| One of six sends but cannot receive | 124, 2.9 s | 0, 0.49 s |
| One of six loses packets over 1,000 bytes | 132, 3.0 s | 0, 0.38 s |
| SIGTERM to six of nine | 81, 3.0 s | 0, 0.16 s |
| 250 ms between zones | 36, 3.1 s | 0, 1.3 s |

- A server that hears nobody suspects everybody, and each suspect raised its generation and went back to "catching up".
  With one node silent, no search was then exhaustive. That flag had two meanings. Being cut off can cost a node
  directory records, but only a restart can cost it a replica, so the second now holds for the whole boot.
- That alone left requests of 2.1 s with the size limit. The sick server also gets healthy ones listed as down, and a
  search did not ask those. It does now, and differing member lists are compared at once.
- A drained node counted as a possible holder for 10 s. It now tells every node that it has handed everything over.
- A coordinator or first leader that answers but makes no progress is joined by a second one after 450 or 300 ms.
- Waits for replies add the round trip, measured on the digest exchange. A creation takes five round trips.
  The longest was still 3.0 s in one run, until a suspicion and the backoff between coordinators allowed for it too.

## What failed

- **The first version failed seed 60 of `random_faults.rs`.** I suspected the new confirmations, but the flaw was older.
  A losing coordinator's phase 2 was refused by the owners and accepted by the other nodes. The owners then restarted and
  forgot the winner, and a search took the highest proposal that was left. With several rooms, a proposal now counts only
  if the nodes that have restarted or gone silent since cannot be a quorum. 1,000 seeds then passed.
- **Equal lists of running nodes were not enough.** I had dropped the old comparison of list lengths as redundant. A server
  with an empty disk never hears of nodes that are already down, so it was established 7 s after a partition had hidden a
  room's two servers, and seed 168 made a second room. Holders now name the recently failed nodes.
- Asking nodes that are listed as down made phase 2 start over before the wait for them had ended, without end.
- An owner in a crash loop has a new boot id each time, so a request took it for an untried owner again and again.
- A retry of a key that was long decided needed a search once two owners had changed, and failed beside a sick server in 3
  of 4,000 seeds. A coordinator now tells the acceptors the outcome, and any one of them can answer.
- A digest that waited for a starting seed counted as a round trip of 300 ms. Only replies of the expected boot count now.

## What 20,000 simulated seeds found

| Finding | Seeds | Fix |
|---|---|---|
| 404: a first leader published a room and lost it with its disk, before its followers knew that it was committed. | 5 | A listed holder that does not know the room is no denial. Only a withdrawal or an expiry is. |
| 404, and elsewhere a second room: a drain removed the only replica of a room that could not recover. | 3 | A draining node tells the owners of its leaderless rooms, and they forward that like a key. |
| A coordinator that reached only its caller kept the caller waiting, and then preempted its successor. | 4 | It is silent until a quorum answers, and repeats its ballot. |

The next 40,000 seeds found that a key can have two such leaderless rooms, of which one overwrote the other. They also
found an owner that suggested the same silent leader again and again; a coordinator now lets one of its followers lead.

Two of the simulator's checks demanded what no system can give, and were narrowed.

- **A repeated key need not succeed in 1 s if it was first sent before the sickness began.** In A, a request got tokens, the
  owners restarted, and one replica is left after a lost disk. In B, the same replica never committed. With two rooms, A
  gave out the first one's tokens and B the second's. Any answer but 503 is wrong in one of them. Such a key still must
  never get two rooms, and every new key, and its repetitions, must succeed.
- **A 404 is excused from a server that started with an empty disk and has met only others like it**, which is the third
  pair below. The simulator tracks that from the disks that it emptied, and counts each excuse.

## What can still make a second room

Each case pairs two executions in which every reachable server has the same disk and receives the same messages. In A the
key has a room, and in B it is new. B must get a room, because dead servers must not stop creation for good, so A gets one.

| Case | A | B |
|---|---|---|
| Every server that knew the key is unreachable | They bound the key, and were cut off before telling anyone else, or the others have restarted since. | They died at the same instant, before any request. |
| Two of them lost their disks | Entry 0 was on those two only, and the owners' memory is gone too. | The same servers lost their disks just before the first request. |
| Three servers with empty disks know only each other | The rest of their cluster holds the room, out of reach. | They are a new cluster. |
| A partition has lasted 10 minutes, or its minority was given new servers | The other side runs, and has bound the key. | The other side was destroyed, and an operator is rebuilding. |

Seed 333 of `random_faults.rs`, beyond its default 64, reaches the third case: two new servers meet only a wiped one.

The times (10 s, 60 s and 10 minutes) only choose how long B waits. A 404 has the first three pairs too, but no promise
needs it promptly, so after a mass failure it waits for the whole retention.

**Left open.** A key whose earlier attempt was interrupted can give 503 for minutes: if it left two rooms and the nodes that
knew the winner have restarted, or one replica that cannot learn whether it committed. A log entry that marks the winner
would decide the first, for one more commit in every creation.

## Denials during a partition

Two of 96,000 simulated seeds gave 404 for a room with running replicas. I guessed at member lists that differed for a
moment. A trace of every request and reply (`--trace=debug,framelog_cluster=trace`) showed a stable partition in 2365711:
two of five servers made a room without a key, which needs no majority, and two owners in the majority had never stopped
being established. The missing invariant: **every quorum that can bind a room overlaps every quorum that can deny it.**

| Option (on paper) | Cost |
|---|---|
| A request without a key needs a majority too | The loss of most servers stops all creation for 10 minutes. |
| **No denial while two servers are suspected, or have failed within 60 s** | An expired room gives 503 for a minute after a zone's loss. |

Suspects count because the minority can list the majority as down first, by 0.25 s in that seed. After 60 s the minority
cannot be told from dead servers, which is the first pair above.

## The next sweeps

| Finding | Seeds | Missing invariant |
|---|---|---|
| 404: the only replica of a room did not know its commit index. Its server became sick, and a round went on without it. | 2507156 | An exclusion stands until its holder withdraws it, or has been down for 60 s. |
| A second room: a leaderless room was drained, and then all its owners restarted. | 2350250 | What no holder can publish again is on disk: in the `members` file, within about 250 ms. |
| 404: a room was on two of three servers. One died, and the other restarted with a damaged or empty disk. | 2636849, 2631249 | The other copy stands for a failed server's only if its server has not restarted. After 60 s it is the first pair. |
| 404: a server returned, or new servers met their cluster, with replicas that were not published yet. I had assumed that an arrival only takes shards away. | 2631249, 2668275 | A denial needs the confirmation of every running node, so an arrival starts a round. Creation does not wait for it. |
| Keys took seconds beside a sick server. Each seed had a scale-in just before, and its searches awaited one node more than voted. | 2484850, 2436442 | A drain has one definition of complete. The exit had its own, which counted replicas that no room needed, so the node was a second fault for 10 s. |
| A coordinator on the sick server reached the owners but could not finish a search, and preempted its successor. | 2400215 | A ballot rises only after a proposal or a preemption. A stalled coordinator that is preempted waits 0.5 s. |

Most remaining wrong answers followed the phase that wipes two disks together. Exempting that whole phase would have hidden
real faults. The simulator instead lists, at the wipe, the rooms of which no other running server has a log, a result or
a binding. It also exempts a second room from the third pair, and counts a server as new again if it restarts without a
member list (seed 2413629: it had run for 11 ms).

[Unconfirmed nodes](unconfirmed-nodes.md) later replaced the 60 s of these rules, and gave the archive the keys.

## A cluster id that was replaced

The test of a duplicate server id timed out in 5 of 39 runs on real processes. I suspected its two threads, but the logs
showed that its own cluster took it for another. Each founder draws a cluster id, and gossip takes seconds to agree on the
lowest. The duplicate joined in that time, took a losing id, and left gossip. A node now also accepts the ids that it has had.
