# A slow room forgot a contact over two failovers

**Problem.** At 1 Hz, with a window of 3 s, an absence of 2.15 s that contained two failovers expired its seat (real processes).

A fixed grid of 108 timings with two failovers and a pause passed. Random stops and restarts of the leader, on virtual time, failed in 18 of 400 seeds, up to 1.4 s before the window's end.

**Cause.** At 1 Hz a late frame stands for any contact of the last 2.5 s, so the leader reports each contact to the followers. A replica repeated only its own contacts, because each hop adds its delay to a *local* time.
Once the first leader was dead, a restarted replica that took over knew only the log, although a follower beside it had the report.

| Option | Failing seeds of those 18 | Verdict |
|---|---|---|
| Date a late frame by the newest contact that it permits | Not run | A failover would extend the window by up to 2.5 s, past its limit |
| Repeat others' contacts in *room* time, which no hop delays, while the log lacks the seat's input | 1 | The follower that knew died within one report interval of the first late frame |
| **Also while the replica follows no leader, and at once on each change of leader** | 0, and 0 of 600 | Chosen |

**That version made a window too long.** After a restart of all three, `a_recovery_at_1_hz_does_not_extend_the_reconnect_window` seated a player after 21.3 s. Not storing the repeated windows was a wrong guess.
They are now repeated only within one presence timeout of the first absent frame, after which the log dates the absence. Both tests pass; the exact path of the excess was not traced, and the 600 seeds were not run again.

Rooms of 7 Hz or more, whose presence timeout is at most 400 ms, send nothing more.
