# An epoch that one old disk hides

**Problem.** Seed 2349839 at `0347491` lost a match with one damaged disk, which is inside the fault model. It was one of 96,000.

1. B restarts, and its recovery fails. A and C, which never restarted, start epoch 3 between themselves. That needs no witness.
2. Only A stores the entry. A goes down, and C returns with an old disk that lacks its promise.
3. B and C recover with the players as witnesses. Nobody they can ask has heard of epoch 3, so they choose 2, and confirm frames.
4. A returns. Its log ends in epoch 3 and wins. The players object, and the match ends with an error.

A scripted test without connected players in step 4 is worse: the room continues from A's log, without frames that a player has.
The witnesses' highest epoch was thought to order all recoveries. It orders only those that asked a player or served one.
The model check has too few faults in its budgets for this.

| Option | Result |
|---|---|
| Two running voters ask the witnesses too | Not built: one silent player would pause a room that has a running majority |
| Number their epochs below those of any recovery after a restart | Not built: they must exceed a promise, which the third node need not know |
| Drop the epoch when both other logs end in a lower one | Unsafe on paper: a deposed leader can give its uncommitted entry to the old disk |
| **Drop it on learning that a lower epoch, which the log lacks, has committed** | Chosen |

Had the lower epoch committed first, one of the two running voters would have held its entry, and the better log would have carried
it along. So it came later, and its witnesses had received nothing of the higher one. The truncation is not written: after a restart the same evidence causes it again.

**That was not enough.** A review found that only a candidate drew the conclusion. A paused leader of the hidden epoch overwrote the others with
its first append; on paper, so does a node that was paused just before its vote request. So the holders of the later epoch now refuse too: statuses and
vote requests name the log's newest recovery by rule 2 or 3, and a replica that has committed a newer one neither votes for that log nor follows it.
Appends are unchanged. Such a replica polls the leader of an epoch that it has not promised before it follows, which costs it one round trip.

**What remains.** If both B and C restart before either disk records the commit of their epoch, about one tick after its first frame, nobody has the
evidence. Nor has a follower that the paused leader reaches in that tick. The players' objections then end the match; if they stay silent, it goes on without that tick's frames. Closing this needs the commit on disk
before the first delivery, which was not built.
