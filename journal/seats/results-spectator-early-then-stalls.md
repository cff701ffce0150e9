# After a pause a delayed spectator still got frames early, and then stalled again

**Found by** a model tester of [the first fix](spectator-early-after-a-pause.md). Two servers were stopped for 3 s. At 10 Hz a delay of 8 s still shrank to 5.2 s, and 9 of 10 spectators stalled for 3 s more, which was a regression.

**Cause.** The replicas disagreed about the late frames, and a spectator ran ahead on one and stalled on the next.

| Why they disagreed | Fix |
|---|---|
| A leader forgot all of them at each change of its role, the end included | It forgets only the last, and only if it is deposed before it commits a newer entry |
| A follower missed the one report, or got the burst first | It counts its own late commit for 1.3 s, in which the leader repeats the report |
| A new leader had committed the late frame as a follower | It reports that frame |

The first row alone, which reading had suggested, cured the tester's case with killed servers, but not that with stopped ones. The other two causes are inferred from its runs.
A replica now also ignores a late frame for a spectator that is already beyond its limit, so that no disagreement can stall one.

**Tests.** `follower_that_misses_the_report_of_late_frames_keeps_their_delay` fails without the repeats. `late_frames_keep_their_delay_at_a_leader_that_ends_the_match_or_hands_it_over` covers the first row.

**Cost.** One more message to each follower after a stall. A modified spectator could [forge that lead](spectator-forges-acknowledgements.md).
