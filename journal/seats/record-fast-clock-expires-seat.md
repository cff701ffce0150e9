# A leader's fast clock expired a seat within its window

**Found by** a model tester of clients' records. With a clock that was 10% fast, 6 of 6 players were refused after 19.2 s. By calculation it takes about 2.5%.

**Cause.** Room time follows the leader's schedule, so both clocks of a window were the leader's.

**Fix.** While a seat is absent, the leader compares each second with its fastest follower's clock, from the heartbeats. The median excess of five such seconds does not count toward the absence.
The longer window is reported like a contact, so a successor has it too.

A tester then saw a seat expire 1.5 s after a window of 240 s, with jitter between the servers. By reading, one high median was applied to the whole absence. The excess is now also limited by the sum of all
samples, in which jitter cancels out. That limit has no test of its own, and the tester's run was not repeated.

**Rejected.** Waiting until a follower's clock has counted the whole window. A follower that had been stopped with its clock would extend the window by that stop.

**Test.** `fast_clock_of_the_leader_does_not_shorten_the_window` fails without the fix. In the tester's script 6 of 6 players now finish.

**Cost.** None without an absent seat.

**Limits.** The time after the last frame has [a fix of its own](fast-clock-shortens-window-after-the-end.md). A slow leader lengthens the window, as it slows the match.
If all three clocks are equally fast, no server can tell that from a longer absence.
