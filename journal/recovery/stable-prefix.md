# One watermark for everyone who is no witness

**Problem.** A restored disk looks intact, so a restarted node cannot vote, and "two servers die, one returns" needs other evidence. The players
supply it, so such a recovery keeps only what they have. At `402d2b3` each other reader had its own gate, or none:

| Reader | Gate | Result with one old disk |
|---|---|---|
| Spectators | A player's acknowledgement, which the leader relayed every 30 ms; none after the end | They saw an end that was then discarded |
| The room API | None | It served a result, and the match then went on |
| A move | A receipt of its own | Safe |
| A session that supersedes another | None | The old session vouched for a log without the new one's frames |
| A session whose claim is uncommitted | None | It vouched alone, and the old session's frames were lost |

## Options

An abstract model of one room, searched breadth-first before any code changed, compared the designs. It makes a quorum's promises atomic and
copies logs whole, so the model check of the real code still decides. It is not in this repository.

| Design | Result |
|---|---|
| Signed reports, and recovery from one log (the first plan) | Forks with one wiped disk. A signature can show that a log is too short, never that it is long enough |
| Ask the directory in place of repairing tombstones | Forks, because the directory is soft state |
| A commit needs two zones | The death of the lone replica blocks the room, and replacing it by majority forks |
| No reports: all three nodes must answer after a restart | No fork, but "two die, one returns" lost 62 of 91 simulated matches, against 1 |
| No reports, and a marker in shared memory that proves a disk complete (the second plan) | Safe in the coarse model, and forked in a finer one. It also loses every room whose third server is late after a power loss |
| **Two logs, and every other reader gets only the stable prefix** | Nobody sees a fork with one damaged disk, unless a player lies. The smallest change |

## What was built

An entry is stable once all three nodes hold it or a seated player has acknowledged it.

- The log owns the watermark, and appends carry it. It costs no byte while three replicas keep up, because it then equals the commit length. That
  removed a move's receipt, the `Subscribe` message and the 30 ms reports.
- Until its end is stable, a room is live to the node and the API: it is repaired and drained like any other. Its leader does not answer for it
  meanwhile, because a predecessor may have served the result already.
- A first claim needs no gate. A log without it has an unclaimed seat, which blocks a recovery from two nodes. For the same reason everything
  is stable while a seat is unclaimed.
- A disk learns of a commit only with the next entry, so after a restart the newest claim often looks uncommitted. Demanding the dead session's
  report would then block recoveries that used to succeed. A report that contains the claim proves its commit, so it lifts that demand.

**Releases.** The two early ones below were later [removed](recovery-new-session-frames-discarded.md). Without one, a lone player's relaunch and an abandoned room's result would wait for a dead server. So the leader declares its commits
stable when a new session has no connected roommate, or has waited 1 s for roommates that acknowledge nothing, and when entries have had no acknowledgement for 20 s. The 1 s keeps
an opponent from locking out a relaunched player. A first draft let every replica apply these timeouts. But the replica that a recovery leaves
behind is exactly one that is cut off with a discarded end, and it would have served that end 20 s later.

Two seeds corrected the first version:

- **2001578.** A move was expected to wait only until the seats expire. But a player whose downlink fails keeps its seat and acknowledges nothing, so a move stayed
  joint for 25 s, and the next death paused the room. The 20 s now apply to every entry, not only to the end.
- **2001161.** A room with unclaimed seats was ended, and its leader served the result and lost its disk 17 ms later. One follower had not yet learned of the commit,
  and the other had never received the room, so the result was not served again. A leader now serves a result only once a follower knows that it is stable, which
  adds about 40 ms to the request.

## Evidence

- Five of the tests in `crates/client/tests/sessions/stable_prefix.rs` failed before. In one, the session with the uncommitted claim played 248 frames of a
  second history. `the_api_serves_no_result_that_a_recovery_from_an_old_disk_discards` runs on real processes.
- The model check treats every replica's stable prefix as observed, and drives the room layer's own rules for sessions. It has no releases.
  `docs/internals/replication.md` lists its configurations and the planted bugs that they find.
- One existing test changed. It showed that false acknowledgements release nothing to spectators, with three live replicas, which now suffice. It now stops one, and claims every seat.

indistinguishable-executions.md has the cases that remain.
