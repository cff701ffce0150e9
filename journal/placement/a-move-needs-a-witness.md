# A move needs a witness

**Problem.** The recovery rules had been checked only on paper. The model check, running the production code, found an
execution in which one room has two committing leaders, with a single old disk.

| Step | Node 0 | Node 1 | Node 2 | Node 3 |
|---|---|---|---|---|
| The voters are 0, 1 and 2. Node 1 is cut off, and the player receives nothing from here on | leads | lags | follows | |
| Node 3 replaces node 2. The joint and the final configuration commit | leads | lags | tombstone | follows |
| Node 2 restarts with a copy of its disk from before the move | leads | lags | old log | follows |
| The network splits into 0, 3 and 1, 2. Rule 3 applies to 1 and 2, and the player's history is in their log | leads epoch 0 | follows epoch 1 | leads epoch 1 | follows |
| Both pairs commit | | | | |

The tombstone should have vetoed the recovery, but it was on the disk that went back in time. The player stays with
epoch 1. Nodes 0 and 3 expire the seats and end the room with another result, or recover into a higher epoch of their
own and erase frames that the player has seen.

**How it was found.** Not by the first models, nor by 30,000 random schedules. I suspected it while writing the quorum
rules, and my invariants could not see it: they allowed rule 3 to drop committed entries, which covered everything that
the old epoch went on to commit. With the invariant "a superseded epoch commits no new proposal", and node 1 and the player
cut off from the start, the model failed in 4 s.

| Option | Result |
|---|---|
| Refuse the `Majority` recovery once a higher epoch is known (on paper) | Nodes 0 and 3 need never hear of epoch 1 |
| Never use rule 3 in a room that may have moved (on paper) | The two stale nodes cannot know whether it has |
| Accept it: players detect the other history by its hash (on paper) | A match is aborted within the fault model, and two results are archived |
| Stay joint until a player has acknowledged the joint entry | Built |

While the configuration is joint, nodes 0 and 3 have no majority of the old half. Once it is final, one witness has an
entry that the stale logs lack. The same model passes with the fix, and the trace is a scripted test and a planted bug.

**A second hole in the fix.** Replication's entries were empty in the client's stream, so a witness could not tell a
joint configuration from a stale leader's first entry at the same index. They now hold a tag and their ballot, 2 to 8
bytes for each election or change, and equal chain hashes mean equal logs.

**Cost.** A move takes one client round trip longer. With every player offline it stays joint for up to 20 s, and a
voter that restarts in that time is not readmitted until it ends. Replacing a node's boot id is no move and does not wait.
A test on real processes showed what that can cost: a rolling restart with empty disks that did not wait for redundancy,
while all players were offline, wiped two nodes of the old half and paused rooms that still had two current copies.
Returning from the joint configuration to the old one would shorten that window. It is untried.

**What stays open.** The simulator found, in about one seed in 20,000, a room that had left three nodes, all of which then
lost their tombstones one after another: one wiped, two restored from before the move. They recovered the old
configuration by rule 2, which asks no witness. Requiring witnesses whenever no voter is running would close it, and
would let one absent player keep a room paused after a total power loss. That is far likelier than three damaged
disks, so the case is documented as outside the fault model.

**Sizes.** The four largest models last ran to completion before leaders could exceed a player's epoch: the trace above
with 83.6 million states, three restarts with 77.4, witnesses with a player outage with 52.5, and two moves with 28.2.

**Why the model has budgets.** One move, one restart with any old disk and two partitions on four nodes did not finish
in 7 minutes on 8 cores. Forks of this kind need five or six faults at particular steps and an otherwise ordinary
schedule, so the scheduler is deterministic and the faults are what is enumerated.

## Later: all three outgoing nodes are as good as a player

The fork needs two outgoing nodes without the joint entry, and one old disk explains only one of them. So if all three
have synced it, no player is needed (b2e14a2). A drain always meets that, since the leaving node is alive. A node that
restarts during the move is sent the log without a vote, so an empty disk counts too once it has caught up.

Returning to the old configuration, the idea above, would not have helped: the room would be left with two copies.

That leaves a dead outgoing node with every player offline. A second wiped disk then used to end the match although two
current copies existed. But once the joint entry is known to be committed, the incoming half holds every committed
entry, and the outgoing half's promises only exclude a rival recovery. They need no logs for that. The simulator's
exemption for moves that wait for a player is gone.

The former members' fork is closed as far as it can be: see [repairing tombstones](../storage/repairing-tombstones.md).
