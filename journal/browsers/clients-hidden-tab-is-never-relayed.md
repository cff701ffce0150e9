# A game with a loop of under 4 Hz was never relayed

**Found by** a model tester of the clients. A hidden Chromium tab that had lost only its path to the leader got no frame for 75 s.

**Cause.** A relay starts after four reports of a follower, with no gap over 250 ms. Followers answer only the client's rounds, so a slower loop restarted the count each time.
The count of the leader's answers, which ends a relay, had the same flaw.

**Fix.** Both gaps grow with the interval between the client's own rounds. They use the shorter of the last two intervals, so that a suspension does not join the reports on either side of it.

**Test.** `game_with_a_slow_loop_is_relayed_while_it_cannot_reach_the_leader` failed before the fix.

**Cost.** None at 10 Hz or more. At 1 Hz a relay takes up to four rounds to start.
