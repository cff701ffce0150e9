# A recovery waited for a removed thread or a drained server

**Found** by testers on real processes: `core-fewer-threads-block-recovery`, and `admin-rooms-wait-for-removed-server --planned-stop`.

**Symptom.** After reboots, matches stayed paused beside two intact logs although every server of the cluster ran.

**Cause.** A recovery by all needs an answer from each member's node, unless an operator has forgotten it. Two kinds of node never answer:

- A thread that the server's replacement does not have.
- A drained server. While only two run, a new room must name a third. Placement prefers a failed one, but a server that is restarting after a drain looks like one that a scale-in has removed.

**Fix.** Both count like a forgotten node: as an answer without a log. The rules of recovery are unchanged, and the model `forgotten_node` covers that input. Each node derives the set from gossip and its copy of the member table, so it needs no leader of the registry.

| Node | Counts while |
|---|---|
| A removed thread | Its server runs with fewer threads. A server with live rooms on that thread refuses such a start, so it is an empty disk's answer. |
| A drained server | The table lists it as left, gossip knows no later boot, and three other servers run |

| Option | Why not |
|---|---|
| Never name a drained server | Three servers could create no room during a rolling restart. |
| Count a drained server at once | In a rolling restart of three, one failed disk would then lose matches that the returning server's log can save. |
| Another thread answers for the removed one | It would need that thread's promises on disk, for no more safety than an empty disk has. |

**Cost.** A drain, or the removal of a thread, counts as one damaged disk for the rooms that still name it. Beside a second one they are lost, where they used to stay paused.

**A regression, found by the next tester.** A server died, a deploy drained its room's other two, and the room moved on. The server then returned while the room's new servers were silent. Its stale replica counted the two drained ones as empty disks, and declared a live match lost. The players were refused for good.
A drain takes along the tombstones that show a move, so a verdict that counts a drained server or a removed thread is now one that may be obsolete: it holds only once every other server has answered and the registry lists the room as lost.
I first changed only the verdict of damaged disks. The test showed that a connected player's receipt gives another cause with the same effect. `a_single_log_whose_other_members_have_drained_may_be_of_a_room_that_has_moved` covers both.

**Tests.** Both in `crates/server/tests/departed_members.rs`.
