# A wall clock that was set back hid a gap

**Found by** the author of [the cursor's age](feed-gap-after-restarts.md). If every server restarted during a reader's outage, only the wall clock measured that outage.

| Option | Verdict |
|---|---|
| Report a gap whenever no run of the cursor is left | Rejected. A reader that keeps up would get one at each full restart |
| Use each node's retention clock | Rejected. An empty disk resets it, and an idle node does not store it |
| Use the cluster's gossiped age | Rejected. A restart from the member file sets it to the maximum |
| **A clock that starts at the wall clock, but never below an earlier reading** | Chosen |

**Fix.** A node stores that clock in a file's name once a second while it has results or is read. A run that joins an older cluster asks random nodes for theirs until four have replied.
A cursor holds the lowest reading of its page, and is compared with the highest. If the clock has gone back anyway, as after emptying all disks together, the page has `has_gap`.

**Wrong guesses.** Asking at every start opened links in a new cluster, and failed the test of memory per member. Simulated servers all started at wall clock 0, which now counted as a step back, so they get the virtual time.

**Test.** `a_gap_is_reported_after_a_full_restart_and_a_backward_clock_step`, with and without disks. The case without disks failed before the fix.

**Cost.** One more rename a second for each thread, four exchanges at a start, and about 11 more characters in a cursor.

The rule for a clock that has gone back caused [needless gaps](feed-needless-gap-after-clock-jump.md), and was replaced.
