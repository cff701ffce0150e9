# Recovery is an election with another quorum

**Problem.** The first design had Raft, and beside it a recovery protocol with its own nonces, answers and log transfer. Two
protocols that can both choose a leader must also agree on which one runs.

| Option | Result |
|---|---|
| A coordinator collects answers, then fetches the best log (on paper) | A second copy path, and "repeat until no answer names a newer configuration" as a loop |
| A promise is a higher Raft term and nothing more (on paper) | Forks: voters of a stale configuration adopt the new epoch, win an ordinary election in it, and their old log then outranks the recovered one |
| The node with the best log campaigns. Only the quorum rule differs, and a log enters an epoch only through that epoch's recovery entry | Built. One status message serves as pre-vote, recovery answer, vote and removal notice |

**What followed from the choice.**

- A newer configuration is a better log, so deferring to the better log is the "repeat" loop.
- The epoch is its own nonce. It has 32 random bits, because a node with an old disk can otherwise promise one number twice.
- Ordinary votes are not written to disk: the voter that cast one does not survive a restart. Failover has one sync, not two.
- A poll carries the sender's status, so the second follower's poll is already the first one's pre-vote. With 1 ms links
  and syncs the successor commits within 6 ms of suspicion (simulated).
- A promise can outlive its recovery. Two voters that still run would then need witnesses although nothing of theirs
  was lost, so they get a rule of their own, `Majority`.

**The barrier went.** The first design held frames after rule 3 until every witness had acknowledged the recovery
entry, because the third node could still deliver old frames after a witness had reported. That left a room stuck if it
did, or if a player quit in between. Asking the witnesses only after both nodes have promised, and having them discard
lower epochs before they answer, closes the same gap. All checks run without the barrier.

**Liveness bugs that the checks found.** None lost data. Each left a room stuck or slow.

| Found by | Trace | Fix |
|---|---|---|
| Random seed 81 | An idle room's follower restarts with an empty disk. It has nothing to poll about, and the leader has nothing to send | The leader probes suspected peers even when idle |
| Random seed 511 | A learner restarts, and the replacement waits for its old boot for ever | The leader retargets to the new boot |
| Random seed 1132 | A member is removed, discards its log and is added again in the same term. Its last acknowledgement arrives late, and the leader ignores all rejections below it | A rejection at the matched length lowers it |
| Simulator, 6% of seeds | One node never received the room and another loses its disk: one log, so rule 4 | See below |
| Simulator, 3 seeds in 5,000 | In rule 3 the two nodes take the campaign from each other every 200 ms, faster than slow witnesses answer | The promising node waits 2 s |
| Simulator | The third node promises, restarts before it is heard, and cannot repeat the promise, so the room waits for witnesses with all three nodes up | Start a new epoch when that gives a stronger rule |
| Simulator | A promoted learner promises, then hears an older configuration without itself and retires | It ignores removals older than the log that it voted for |
| Random seed 1131 | My fix for the last case let a late "vote granted" status shadow all newer ones | Votes are tracked apart from statuses |
| Simulator, about 1 seed in 25,000 | Two former members that missed their removal ask for witnesses. The players' histories refuse the log, but they have promised its epoch and discard the real leader's frames for ever | A client does not testify while it hears a leader, and a leader that hears of a higher epoch starts one above it. This is the price of dropping the barrier |

**"With a log" took five attempts.** A wiped disk that has copied half the log must not count as one of rule 2's two
logs, but a node that simply had not received the newest configuration must.

| Evidence of an intact copy | Failed at |
|---|---|
| The copy reached an entry naming this node, or began in the voter's boot | Random seed 11,888: a learner's copy began in an earlier boot |
| Also the last boot in which it followed a leader | Random seed 11,959: the boot was named by a recovery that it only promised |
| A list of boots for each room | The simulator: a node that has nothing of the room has no list. I had excused these cases in the random test as rule 4, wrongly |
| A list of 16 boots for each WAL | The simulator, 0.08% of seeds: a boot became a voter before the list was synced, or a crash loop pushed it out |
| 128 boots, and a node is silent until its boot is listed | Holds, with less code than the list for each room |

The last has a price. An intact disk with nothing may also have dropped its tombstone, so a server that returns after
an hour would revive every room it had. No clock may decide that. The coordinator counts such a disk only if it has not
restarted itself, a client has connected, or another member of the configuration has the room.
