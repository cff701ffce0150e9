# One log, and two disks that know nothing of the room

**Problem.** A restarts with a room's log, and B and C have nothing of it. Either B never received the room and C lost its disk, or the room ended long ago
and both have deleted their tombstones. The first must recover, and the second must not. Two guesses stood in for that knowledge, and each was wrong somewhere:

- **A client's contact meant "recent".** Without a client the room kept one copy, `/readyz` succeeded, and a drain could exit with status 0 and lose it. With a
  client that had an old token, an ended room ran again.
- **An end in the log, and no result in the directory, meant "recent".** After the retention that served an end that had never committed.

A node that was paused for 30 minutes needed neither: the two empty voters elected it.

| Option (on paper, but for the last) | Result |
|---|---|
| Compare wall clocks or file times | A clock step would revive rooms |
| Keep the id of every deleted room | Grows without bound, and a Bloom filter saturates |
| Keep a tombstone until every member has dropped its log | Does not cover a disk that is restored from an older copy |
| Put a time into the room id | Takes 16 of its 48 random bits |
| **Date the creation on each voter's logical clock, and keep one watermark for each disk** | Chosen |

The clock is the count of heartbeats that a boot has sent, which peers already track to detect memory snapshots. The creator writes the counts that it has heard into
entry 0's control record, which clients do not get. A tombstone is made later than that, so its own count is at least as high. The WAL keeps the boot and count of the newest
tombstone that it has deleted. If that precedes the creation, the disk has never deleted this room, and the log recovers without a client. Otherwise no client revives it.

**A wrong guess: date every configuration.** A deposed leader can append one after the others have made their tombstones. Only entry 0 precedes them all.

**Leaders need the rule too.** One that was paused before its first acknowledgement gave both empty voters its log. It now steps down on the status of a voter that may have
deleted the room, and the election decides. A live room pays one election, and only after a voter has been cut off for the 30 minutes of a tombstone.

**The first version of that rule had three gaps,** which a review found by reading. It looked only at the boot that the configuration names, so a voter that had
also restarted rejoined as a learner in the 50 ms before the woken leader stepped down, and the ended room ran again. A wiped voter rejoins the same way, and the copy that it got
counted as evidence that the room exists. And a leader whose empty voter had acknowledged entries before the pause stayed leader for good. The rule now covers every boot of a voter's node,
and only a log with a committed admission is evidence. `a_paused_leader_does_not_revive_a_deleted_room_on_nodes_that_have_restarted` failed for the first and the third, on virtual time;
the second was closed before its case first ran. No seed lasts the 30 minutes, and it was not run on real processes.

**What remains.** A voter that the creator had not heard has no date, nor has a room of an earlier release. If its disk has deleted tombstones, a client still decides.
Storing each peer's boot and count in the member file would date the first kind after the creator's restart. That was not built, and leaves voters that are known only by gossip.

| Later attempt to do without the client | Result |
|---|---|
| Recover every undated log (built) | `an_undated_lone_log_does_not_revive_a_room_that_went_on_without_it` fails: the coordinator gets the same answers if the other two finished the match, and commits a second history |
| Trust a wall clock that shows under 30 minutes of downtime (on paper) | A machine without a battery clock resumes at its last recorded time |
| A filter on each disk of the deleted rooms for which it had no date, and one more bit in each status (on paper) | Sound, but it changes the WAL and the wire, saturates, and starts full on every upgraded disk. It narrows the case and cannot close it |

The pause stays. It takes three faults: a voter that never got the room, a lost disk, and a restart of the third server.

## Readiness and drains

Both gave up on a log without clients 5 s after it lost its leader, which could be before the other servers had even started. They now read what the polls show.
`/readyz` waits until the asking node has answered, and then for as long as a recovery is possible, or for 60 s if that needs a client. A drain drops a log without a committed entry
only once all its nodes have answered and too few of them can have a log. After a restart a member that has drained away never answers, so it counts as empty once it is
neither in the member list nor [unconfirmed](../registry/unconfirmed-nodes.md). Writing the verdict to disk was rejected: two servers that were started on the wrong volumes would then lose the room for good.
The seeds no longer skip their episodes for such a room.

## Refusals from a log that a recovery left behind

A replica that is cut off may have committed an end or an expiry that a recovery by witnesses has discarded. It refused a relaunched app for good, while the match went on.
Without a leader it now refuses only on stable entries.

Each case is a test that failed first, on virtual time: `lone_logs.rs` in `replication`, and `match_end.rs` and `stable_prefix.rs` in `client`.
