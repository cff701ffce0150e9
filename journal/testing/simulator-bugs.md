# Bugs that the simulator found

The first run of the whole system passed the example scenario. The first 500 seeds failed 42 times. Rates are per seed
at the time of discovery; seed numbers are not given because any change to the code moves them.

## Wrong answers

| Bug | Rate | Cause | Fix |
|---|---|---|---|
| A superseded session's inputs were confirmed after the new session's claim | 1 in 3,000 | A follower buffers hedged inputs and cleared them only on hearing the new session. After a takeover it sequenced the old ones. | A new leader discards inputs whose session is not the seat's holder. |
| Players were refused with "room ended" before they had the last frames | 1 in 600 | A replica that a membership change removed just after the end left an *ended* tombstone. That refuses players, and makes the other replicas retire 60 s early. | Only expiry leaves an ended tombstone. |
| Joins and last frames were refused after a server stalled or its clock jumped | 1 in 80 | The join timeout and an ended room's reconnect window ran on the local clock through the stall, and through a time without a leader. | Stalls are discounted, and a new leader waits 2 s for claims. |
| A seat expired although its player had returned during a pause | 1 in 20,000 | Only frames record contact, and the player was silent again when frames resumed. | The next frame records contact from the pause. If the replicas that heard it restart, it is still lost. |
| A client held entries that a later recovery replaced | 1 in 20,000 | They were replication's own, after the end of the match, and an ended room recovers without witnesses. No frame differed. | Clients get nothing beyond the end. |
| One idempotency key made two rooms, without any fault | 1 in 700 | A node reported ready while its member list still differed from its peers'. | Readiness waits for a settled list; see `idempotency.md` for what remains. |

## Former members that all lose their tombstones

A room moved from three servers to three others. Then, one at a time and each while the room had three good copies, one
former member was wiped and the two others were restored from snapshots older than the move. No tombstone was left, so
they recovered the old configuration by rule 2 and ran a second log under the room's id. Re-replication repairs a
replica, but nothing repairs a tombstone, so "one damaged disk until the room is repaired" does not exclude this. No
client was served from that log in the run; one that returns with only its token could be. The fault generator still
produces the case. [Repairing tombstones](../storage/repairing-tombstones.md) has the fix.

## Stuck rooms

| Bug | Rate | Cause | Fix |
|---|---|---|---|
| One damaged disk stopped a room for good | 1 in 20 | Rule 2 wanted two logs. The third replica had been down at the creation and had none, which looked like a second lost disk. | The WAL lists the boots that used it, so "never had it" differs from "lost it". |
| Recovery by witnesses took 3 to 5 s, or never finished | 1 in 300 | The two nodes pre-empted each other every 200 ms, less than a round of testimony on a slow link. | A node that has promised leaves its candidate 2 s. |
| The same, after the fix above | 1 in 1,500 | A boot was named as a voter before its entry in the list was durable, or a crash loop pushed it out of a list of 16. | A node is silent until its entry is durable, and the list holds 128 boots. |
| Players ignored a running room for good | 1 in 20,000 | Two former members, one with an old disk, asked for testimony. The players refused their log, but had promised their epoch, and the real members went on in a lower one. | A leader moves past an epoch that a player has promised. |
| A connected player fell behind for good | 1 in 10,000 | With 1 KB frames, 3% loss and 200 ms, go-back-N from a 2 KB window delivered 13 frames a second. | The client keeps spans that follow a gap, and 128 entries may always be in flight. |

## Gray failures

Scripted runs impaired the busiest of four servers for 7 s.

| Impairment | Before | Cause | Fix |
|---|---|---|---|
| Peer links drop large datagrams | 7 s stall | Heartbeats are small, so nobody suspected the leader. | A node pads its datagrams to full size while the peer reports loss. The link then fails outright and the rooms fail over. |
| 50% loss on peer links | Rooms stayed; stalls of up to 217 ms throughout | Health knew only round-trip times. | Gaps in sequence numbers count too. |
| 40 ms delay on peer links | 3 of 4 rooms stayed; a 40 ms stall at every attempt | A transfer waited for an acknowledgement and timed out after 40 ms, less than the round trip. | The order to campaign follows the last append after 10 ms. |
| Clients do not hear the leader | All rooms stayed, relayed | A relayed client's probes of the leader reset the timer that moves leadership. | Only a request for entries resets it. |

Reading the health code for these showed that a cluster whose links are *all* slow would have declared every node
unhealthy and refused all rooms. A node now blames its links only if a peer reports a good one.

## False alarms

Each was traced to its cause before a check changed, and the checker's author reviewed the changes. One was first too lax
and was tightened again.

| Alarm | Why it was wrong |
|---|---|
| Altered input | The test client truncated a message and the library then padded it with zeros, which made another valid input. |
| Input from a displaced session | A restarted app is a new session, and its old inputs were attributed to it. |
| Confirmation by an isolated server | "All others are paused" and "it is paused" were joined into one interval, but socket buffers carry packets across. |
| Conflicting entry | The client could not decode that span, which followed a gap, so a recovery by witnesses was free to drop it. |
| No answer to a join, no refusal, early refusal | The client was absent again at once, or a fault kept it from a room until that ended. |
| Stuck room | The simulator paused a process that had just exited, and its next run never woke. |
| Unplanned exit | The fault plan forgot the first of two overlapping disk errors. |

## The run of 100,000 seeds

At commit 7ee1a25, 13 seeds failed. One was the fork above. Seven had a process that the simulator had paused after its
exit. Four were a single log with no client present to ask for it, for which the design waits. In one, a spectator's join
got no answer after the room had moved to other servers.
Its cause was found later, and is in [repairing tombstones](../storage/repairing-tombstones.md).

At commit 56ba5db the same range again had 13 failures, all of another kind: a repeated creation request made a second
room. The checker had excused that under faults on two or more servers, and no longer does. The fork and the spectator
were absent only because other changes had moved the seeds. The range took 692 s on 8 threads, or 55 ms a seed.

## Tokens of a match that had already run out

One seed in 85,000 (22776 at commit e139c58). A room was created, its coordinator lost power before replying, and the
repeated request was refused for 8 s because a server that might know the key was down. Meanwhile the join timeout
passed, the six-frame match ran without players, and the tokens that finally came were refused.

A product fix (052ffa5) let the key search of a repeated request restart the join timeout. That misses a request that
reaches no replica, and makes the start depend on the directory, so it was removed. Each step had been as documented, and
the tokens of an ended match are promised a refusal. The checker now accepts it for a first join whose tokens came after
the match (0a7b2b7).
