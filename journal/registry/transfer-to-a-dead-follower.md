# A transfer to a dead follower stopped all commits

**Found** by a model developer in simulator seed 731006683: every request for the feed gave 503 for 70 s, while listings worked.

**Cause.** A leader proposes nothing while it hands over, and hands over to the most advanced follower. One that has just died, or has lost its disk, has every entry.
The transfer timed out after 12 ticks, and the leader's pass, which runs every fourth, began the next in the same poll. So no entry ever left the dead follower behind.
In a drain that lasted until the follower was down, 4 s later. A leader that a joint configuration removes tried for good.

**Fix.** A further transfer needs a follower with an entry from after the previous one.

**Test.** `a_leader_that_drains_just_after_the_death_of_a_follower_keeps_committing`, in which a creation took 3.7 s.
