# One replay kept all servers unready

**Found by** the simulator, in seed 70014666 of [the last sweep](final-checks.md). 506e2db fails it too.

**How it showed.** Four servers were killed and powered off in overlapping faults for 8 s, around the end of a room. One came back from an old disk. From 7 s on, nodes answered every readiness request with
"1 replays lack a copy", and still did when the run ended, 30 s after the last fault. The replay had been readable before that.

**Cause.** Not found. The trace has no event of the archive's copies, so it does not show which copy is missing or why nobody sends it. It is not known whether the wait ends, and it was not tried on real processes.

**Open.** No fix was tried. The test is `known_issue_servers_become_ready_after_overlapping_restarts_around_the_end_of_a_room`, which replays the seed.
