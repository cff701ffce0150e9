# Followers discarded confirmed frames for a checkpoint

**Found by** a tester of recoveries, on real processes; the limit was known from [the design](../storage/history-files.md). Both followers'
disks were under the WAL reserve, and each was cut off for 30 s in turn. One empty disk at the leader then lost the replay, and a
relaunched player got no frame.

**Cause.** A follower that is more than eight tails behind gets the leader's checkpoint, discards its own tail, and fetches the prefix
later. On a low disk it never could. It voted meanwhile, so the other follower could fall behind and do the same.

**Fix.** A peer with a log gets the checkpoint only if two voters, the leader included, have acknowledged all entries before it.
Otherwise it gets appends, which need only its WAL. A voter that has just failed still counts: if its disk is lost, that is the one
fault, and the leader has the entries.

| Option | Verdict |
|---|---|
| The follower writes its tail to the history files first | Not built. It cannot on a low disk, so it needs a new refusal message and the appends as well |
| No checkpoint for any peer with a log | Not built. Every long absence would end in a long catch-up without a vote |
| **Two voters have the prefix** | Chosen. No message changes |

A leader that itself lacks the entries which the peer needs still sends the checkpoint. It has then replaced a lost disk, the third
voter has both the gap and the peer's tail, and the tail is of no use without the gap.

**Test.** `followers_that_cannot_store_a_prefix_do_not_both_discard_their_tails`, in the simulator.

**Cost.** While only one voter has the prefix, a follower that is far behind catches up entry by entry, through its WAL. If commits
wait for it, the room pauses for that time. A new leader also knows nothing of a voter that was down before it took over.
