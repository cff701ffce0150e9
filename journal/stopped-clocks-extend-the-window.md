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

**Still open.** 2 of 600 further scenarios seated a player after 21.0 and 21.15 s, the second at 1 Hz without a stopped clock. Neither was diagnosed. By design, a contact with an absent
player or in a pause still has a local time, which a stopped clock extends: `known_issue_a_stopped_clock_extends_the_window_of_a_brief_return`. So does a report that waits in a paused follower's socket.

**Test.** `a_server_whose_clock_stops_does_not_extend_the_window`. My first version of it passed without the fix, because it paused the leader only after the absence was logged.
