# A leader with a slow disk and one lost link stalled its rooms

**Found by** the simulator's seeds.

**Cause.** With one follower out of reach, each commit needs the leader's own sync. The leader handed over only once it had been unhealthy for 1.5 s.

**Fix.** Once a sync has taken 150 ms, a leader hands over each room in which it suspects a follower that the other follower has not reported. Those two then commit without it.

**Cost.** If the suspect has just died and the report is still on its way, the handover is needless.

**Test.** `a_leader_with_a_slow_disk_and_one_lost_link_meets_the_stall_limit` was an expected failure.
