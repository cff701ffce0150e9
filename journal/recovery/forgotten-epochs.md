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
| **Drop it on learning that a lower epoch, which the log lacks, has committed** | Chosen first |

Had the lower epoch committed first, one of the two running voters would have held its entry, and the better log would have carried
it along. So it came later, and its witnesses had received nothing of the higher one. The truncation is not written: after a restart the same evidence causes it again.

**That was not enough.** A review found that only a candidate drew the conclusion. A paused leader of the hidden epoch overwrote the others with
its first append; on paper, so does a node that was paused just before its vote request. So the holders of the later epoch now refuse too: statuses and
vote requests name the log's newest recovery by rule 2 or 3, and a replica that has committed a newer one neither votes for that log nor follows it.
Appends are unchanged. Such a replica polls the leader of an epoch that it has not promised before it follows, which costs it one round trip.

**Nor was that.** Until a disk records the commit of the later epoch, about one tick after its first frame, nobody has the evidence. If B and C restarted in
that tick, or A woke in it, that tick's frames were lost.

## Making the numbers right

**A wrong guess: one more sync closes it.** The plan was a second entry that records the commit on both disks before the first delivery. Two executions on paper defeat it.
A can overwrite B between the two entries and commit with it, so C's evidence is false. And A may have *committed* its epoch with C's lost copy. It then needs no
follower: it sends those entries to one player, who accepts 3 after promising 2, while a roommate gets epoch 2. No write on B or C prevents that fork.

| Option (on paper, but for the last) | Result |
|---|---|
| Count a stored recovery entry as evidence, without its commit | False if the other node is a running voter of a configuration that the coordinator lacks. Leaves the fork |
| Two running voters first tell one witness their epoch | Needs a timeout for rooms without connected players, and that is the hidden case |
| Label such an epoch's entries for clients with the previous number | Closes the fork only, and needs a new stored field |
| **Nodes take small steps, and only a number that the witnesses have recorded takes a large one** | Chosen |

An attempt now raises the epoch by about 2^8. Once two nodes have promised it, the coordinator asks the witnesses to record a number with the next high half and 32 random
bits, and only after all reports does any node promise that number. So every epoch on any disk lies a few small steps above one that the witnesses know, and the next
large step exceeds it. The price is one more round trip between servers and one sync in each recovery by rule 3. The order fails only if two random numbers fall within those
few steps of each other: about one chance in 2^24 for each hidden attempt.

- A leader exceeds a player's epoch only if that session is a witness of every later recovery, so not while its claim is unstable.
- A request is bound to the boots that had promised before it. Reading the code showed that a report could otherwise outlive the other node's restore from an old disk.
- A third node that arrives after some players have reported completes rule 2 in the small epoch. Those players then make its leader start a higher one, after 250 ms.

`a_hidden_epoch_replaces_no_frame_whenever_the_second_fault_strikes` tries both second faults at each of 30 ms, and
`a_witness_discards_the_committed_entries_of_a_hidden_epoch` covers the fork. Both failed before, on virtual time. Neither was reproduced on real processes.

## Without luck

**Found.** A review of the known issues asked for the chance of 2^-24 to be closed. `a_recovery_by_witnesses_exceeds_a_hidden_epoch_whatever_the_random_bits` tries 180 combinations
of extreme draws and hidden epochs, and 28 failed, for two reasons.

- Small steps carried a high draw into the next high half. A large step is now at least 2^31, so it takes 2^23 hidden attempts to match it.
- The old disk also hid the previous recovery by witnesses, so both drew in the same high half. A report has only the maximum of what the player knew and what it was
  asked, and so concealed the earlier draw. Equal draws even gave two leaders one ballot. The first remedy alone, which was my first plan, does not close this one.

The coordinator now reads before it writes, as in Paxos: a first request, one small step up, collects the highest epochs, and the second is a large step above them. Having clients report their
previous epoch would save that round, but would not cover released games. It costs one more round trip to the players in each recovery by rule 3, and no format changes. Only virtual time showed the bug.

The rule that drops epochs stays. It covers logs of earlier releases, and a player who makes a leader exceed an epoch and then does not report it, which is a lying witness.

**A regression.** A reviewer found that at 1.1 s of round trip to the players, two requests outlast the 2 s after which a node with an equal log takes over, so no recovery finished. From the second attempt on
that node now waits 4 s. `slow_witnesses_complete_a_recovery_from_two_equal_logs` failed before.
