# Repairing tombstones

**Problem.** Seed 11255 at commit 7ee1a25: a room had moved from three servers to three others. One former member was
wiped and two were restored from before the move, one after another, each while the room had three good copies. They
recovered the old configuration by rule 2 and ran a second log. Re-replication repaired replicas, and nothing repaired
a tombstone. The independent promise check then did it on real processes with three simultaneous restores: 8 rooms of 8
forked, and the API returned two results for each.

**What cannot be done.** Three servers that start from old disks and hear nobody are in the same state as after a power
loss, which must recover. So the information has to come from outside, and recovery has to leave time for it.

| Option | Result |
|---|---|
| Rule 2 needs every witness (on paper) | Closes it, but one absent player keeps a room paused after a power loss |
| Ask the directory before rule 2 (on paper) | It is soft state and incomplete for 2 s after a power loss, so it is a timeout in disguise. In a partition the shard moves to the former members, who then vouch for themselves. The replication model could not cover it |
| Former members repair each other (on paper) | The first to leave does not know that the others left later, so some orders of damage pass |
| Current members send their configuration every second (on paper) | No state, but about 4,500 messages a second on each server after a deploy has moved every room (estimate) |
| Current members notify each boot of a former member until it acknowledges | Built, in ca9cd2a. No messages in the steady state. The log already lists the former members, and gossip their boots |
| A notice also stops a second log that has started (on paper) | It acts only if the partition heals before that log ends, and by then a client may have played in it. Not built |

A node with nothing of the room becomes a tombstone on a notice. Before, only a replica could learn of its removal, by
polling, which is why the wiped node was the one that stayed unrepaired. When the room ends, the list of former members
moves into the ended tombstone's record, after the fields that older builds read.

**What each part gains.** The notices alone close sequential damage: the new model `former_members` (6 nodes, 2.1
million states) fails without them within a second, and passes with them, also with two unrepaired nodes at a time. They
did not close simultaneous restores: the three found each other in milliseconds, before gossip had reported them, and
the real-process test still forked 8 of 8. The wait that rule 2 gained for another reason
([objections](../recovery/objections-to-a-short-log.md)) closed that: 0 of 16. The scripted simulator test fails with the wait and
without the notices.

**Wrong guess.** I first let the model restart any former member at any step, with two unrepaired at a time. That is 66
million states. Counting only restarts that lose records, one at a time, finds the same fork.

**What stays open.** All three lose their tombstones, and none hears from a current member until they have run together
for 1.5 s. That takes a partition, or gossip slower than that, which was not measured at 1,000 nodes.

## The unanswered spectator

Seed 54387 looked related: the room had left every address in the token. The tombstones did redirect. But the room had
also ended, and its holders had restarted. A restarted holder describes an ended room from its archive file, which
names no replicas, so the search returned no address, and an empty redirect means "retry". A player who was owed the
last frames would have hung in the same way, and so would any client after the replicas' 60 s. The holder now adds its
replicas, and a room that all holders have only as a file is refused as ended (0898ff9).
