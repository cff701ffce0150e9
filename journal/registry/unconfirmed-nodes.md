# Keys in the archive, and denials without a timer

## Two rooms for one key after a deploy

**Problem.** Seeds 4099129 and 4140603 (simulated, at `f15d712`) returned a second room for a key during a deploy with empty disks.
The guess was that the key had been forgotten and a new room made. The traces show otherwise: no room was created. In both, an
interrupted attempt had left a rival room long before. After restarts, the owners' one binding was the rival's, and requests got 503
because a search still saw both rooms. The deploy then removed the last replica of the ended room that had the tokens. Its result was
copied, but a search did not read results, so it saw one room and chose it.

The missing invariant: **a search sees every room of a key for as long as the key lasts.**

| Option (on paper) | Verdict |
|---|---|
| Owners remember every room that was published for a key | Fixes both seeds, but not a power loss after the replicas are gone |
| Owners write bindings to disk | Two syncs in each creation, and an empty disk forgets them |
| **The stored result includes entry 0 and whether a seat was claimed** | About 40 bytes a record. Copies, drains and readiness already cover it |

Holders publish and search an archived key for 5 minutes after the end, not for the whole retention. Owners forget a key after 10
minutes, and a search that found the old room of a reused key would prefer it to the new one if it had players. The index of local
rooms no longer keeps a binding for ended rooms.

## 404 for a room that exists

**Problem.** Three rules said when a failed server stopped counting as a possible holder: 60 s for two servers, 60 s for one if another
had restarted, and the retention for three across zones. Each had been added for one seed. All were kept in memory, and a partition of
two minutes gave 404 for a running match.

| Option (on paper) | Verdict |
|---|---|
| The first leader's server in the room id | Covers rooms created behind a partition. Rooms move, so it says nothing of the last holder |
| The creation time in the room id | Would let old ids be denied at once. It needs wall clocks, and a step would give a wrong 404 |
| Owners keep and forward the records of failed holders | Exact for published rooms only, and every record would have to be on disk |
| No denial until an operator removes the failed server | One dead server would end all 404s for good |
| **One table of unconfirmed nodes** | Chosen. A node leaves it by confirming or draining, or once all that it could hold has expired |

**Cost.** After one server is lost for good, unknown and expired rooms give 503 for 75 minutes at the default retention, where they
gave 404 after 10 s; after two, for 5 hours 25 minutes. That answer takes 100 ms and has its own code, so that it neither occupies
a request slot for 3 s nor looks like overload. Rooms that have a reachable holder, and creation, do not depend on the table.

Gossip does not tell a new node of dead ones, so a deploy with empty disks would have emptied the table. It travels with the
confirmations, 24 nodes a message, and only if the two tables' hashes differ. A truncated list would have been simpler, but forgets
the last server of a zone when the others return. The `members` file stores ages and is rewritten every 10 s while it has any: with the
age of its first write, each restart would have begun the wait again and passed that on.

The six tests of `denials.rs` and of archived keys in `idempotency.rs` all fail at `f15d712`, with a 404 or a second room.
On real processes, a room behind a partition of 90 s gives 404 at `f15d712`, and now 503 and then the room.

## An exhaustive test of the queries

The model check of the log omits the room API. `denials/exhaustive.rs` runs the real control plane of five servers through every sequence of
three of ten events, while every node asks for a room that has one replica. It enumerates faults, not the orders of single messages. The 10,000
sequences of four events pass too.

| Planted bug | Caught |
|---|---|
| Unconfirmed nodes are ignored | Yes |
| A denial needs no complete answers | Yes |
| An owner ignores the shards that a confirmation excludes | Yes |
| A listed holder that is down is ignored | No: that holder is also unconfirmed |
| A confirmation counts before its last page | No: that needs over 24 failed nodes and a lost page |

## Slow creation beside a sick server

| Seed | Cause | Fix |
|---|---|---|
| 5011345, 4115867 | A coordinator started two rooms and proposed neither. A search took that for a forgotten winner, and gave 503 for minutes | A first leader reports which runs its coordinator had listed. If they all still run, no proposal is forgotten. An established owner also trusts a record that began with a publication |
| 4115867 | At 250 ms between zones, the second placement was abandoned after 300 ms, and needs 500 | Each placement gets the same time. No test covers this alone |
| 5033585 | One of nine nodes was 250 ms away, so the round trip was underestimated, and two coordinators preempted each other until the timeout | A preempted coordinator waits the four round trips that its rival needs, as measured in its own first phase |
| 4036550 | A drain exited on a measurement that was some milliseconds old, with a replay not handed over, and so counted as a second fault | The exit measures again |

My first version compared the room's age with the times of restarts. It passed the tests, but a paused first leader can mint a room long after
its coordinator looked, so the age proves nothing. Boot ids do.

**Left open.** If a key has two rooms and all who knew the winner have restarted, it gives 503 until a player joins or the key expires.
