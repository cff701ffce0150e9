# A replica that had missed a pause released its burst early

**Found by** a model tester of the fixes for spectators. One server was cut off while the other two stopped for 3 s. After its return a delay of 6 s shrank to 3 s.

**Cause.** The leader repeats its reports of late frames once a second. Until then that replica has only its own late commit, and dropped that limit for a spectator that was beyond it. What it then sent exempted the spectator from the true report too.

**Fix.** A spectator that is beyond a limit continues at the tick rate, from the position that it has proven. It neither stalls nor skips ahead.

**Test.** `follower_that_has_missed_a_pause_keeps_the_delay_of_its_burst` fails without the fix. In [the 1,000 random runs](spectator-early-after-a-restart.md) no case stalls 100 ms longer.

**Cost.** Such a spectator makes up the time that its move took only once the limit has passed.

**Open.** If all three servers restart before that replica has heard of the burst, it has no limit at all: `known_issue_burst_keeps_its_delay_if_all_nodes_restart_before_a_follower_has_heard_of_it`.
The tester also saw a burst come early once when all three were killed within 50 ms of it, probably before the notes were synced.

**Superseded** by [frame times in the log](frame-times-in-the-log.md).
