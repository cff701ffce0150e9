# Quick failovers added up to a longer window

**Found** by a full CI run, right after [the margin for a return at 20 s](return-at-20-seconds.md): in the promise case `repeated-cuts`, three players got their seats back after 21.1 s.

**Cause.** A new leader converts each window from room time to local time at its takeover, when the frames of the failover are still to come. So the local end is later by that lag. Once the end is late enough, it is reported, and the report converts it back to room time.
The next leader starts from there. In a trace on virtual time the end grew by 20 to 30 ms at each takeover, and by 0.9 s in all. The margin had lowered the threshold for a report from 400 to 200 ms, which one failover can reach.

**Wrong guess:** that the log dated the contact too late, because several phases of the cuts had the same absolute time of expiry. The log was right in the traced run.

**Fix.** A takeover that is under 300 ms behind the schedule converts at the schedule's time. Room time has not stopped then, so there is nothing to make up for.

| Expiry on virtual time, 8 phases of the cuts, s | Cuts of 100 ms in every 400 | 150 ms | 250 ms |
|---|---|---|---|
| Before | 20.45 to 21.41 | 20.45 to 21.41 | 20.42 to 20.73 |
| After | 20.41 to **21.09** | 20.41 to 20.73 | 20.41 to 20.72 |

**Tests.** `quick_failovers_do_not_add_up_to_a_longer_window` has the cases of that table. The 21.09 s are not diagnosed, and are `known_issue_cuts_of_100_ms_do_not_extend_the_window`.
