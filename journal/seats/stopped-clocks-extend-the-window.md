# A server whose clock stopped extended the reconnect window

**Found by** a review, and reproduced once [the checker was repaired](record-slow-tick-seat-outlasts-window.md). A replica that is paused together with its clock keeps
local deadlines that are too late by that pause. It reported them when it woke, and players were seated after up to 23.4 s.

**Fix.** A contact with a connected player, while frames go on, is dated in room time only. The leader derives a local time if a burst of frames needs one, and stops reporting
it once it follows another leader.

| Build | Generated scenarios with a late seat, of 400 (simulated) |
|---|---|
| Before | 26 |
| Failovers no longer restart the presence timeout | 16, all with a stopped clock |
| Contacts in room time | 5 |
| A former leader stops reporting | 0 |

**Rejected.** Limiting every reported window by the receiver's room time. After a burst of frames that refuses a timely player, which is worse.

**A brief return** still had a local time, because a replica that lags also commits frames, and would date it too early. A replica now compares its log with the room's schedule,
and uses room time alone if it is current (`stopped_clock_does_not_extend_the_window_of_a_brief_return`, `contact_with_a_lagging_replica_has_the_whole_window`).

**What no design can close.** Only a replica without current frames hears a return, and is paused with its clock. Whether that pause came just after the return or just before, every server sees the same.
In the second case the brief requires the whole window, so the first gets it too.

**Test.** `a_server_whose_clock_stops_does_not_extend_the_window`. My first version of it passed without the fix, because it paused the leader only after the absence was logged.
