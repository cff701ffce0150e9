# A spectator's stall that was the wait for `RoomLost`

**Found by** `the_first_seeds_pass_and_reach_every_recovery_rule`, in seed 97, after an unrelated commit had shifted its
timing. Both followers of a room returned with old disks at 30.15 s, and a spectator stalled for 0.898 s "between 30.027 s
and 36.231 s". All figures are simulated.

**Cause.** The spectator had all 82 confirmed frames at 30.113 s. The gap was its wait for `RoomLost`, of which the
checker excuses 5 s after the heal when no player is connected. Clients are refused only after a search for the room. A
replica qualifies for one after 3 s without a leader, and each node looked for such replicas only every 3 s. The two waits
added up, and the search came at 35.68 s.

**Fix.** Each scan records when the next leaderless replica reaches its 3 s, and the first maintenance cycle after that
time searches for the replicas that have newly qualified, at most 64. The earliest verdict is still after 3 s, and the
periodic searches are unchanged. It costs at most one more search per replica and pause, and one more pass over the rooms
in a cycle that scans. The checker is unchanged.

**Test.** `clients_learn_of_a_lost_match_within_5_s_at_any_phase_of_the_periodic_search` wipes two disks at six times. Its
scenario, with six rooms, gives these milliseconds from the restart to the last notice:

| Fault at, s | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 |
|---|---|---|---|---|---|---|
| Before | 3153 | 5930 | 5380 | 3153 | 4430 | 3930 |
| After | 3153 | 3930 | 4080 | 3153 | 4130 | 3930 |

Without the fix, the test itself measures 4430 to 6197 ms. Seeds 0 to 299 pass. The added searches also shift the timing
of seed 97, so the table is the evidence, and that seed is not.

**Wrong guesses.** That the leader did not take over the spectator, which then got its last frames after the 750 ms
interruption: the trace has no frame after 30.113 s. That the checker should excuse the whole wait, as it does while a
player is connected: that would have hidden the second 3 s.

**Not covered.** Rooms beyond the first 64 of a node wait for the periodic search. In the new run of seed 97, some rooms
without frames got their partial replay only 5.2 s after the restart, which was not examined. The documented "about 6 s"
therefore stays.
