# A return at exactly 20 s

**Problem.** The window is 20 s, and a return was guaranteed only until 19.5 s. A seat expired exactly one window after the contact that the leader knew, which can be 0.4 s older than the last one.
A player who is offline for 20.0 s is also silent for up to 0.15 s more, between its rounds and probes. The refusal after 21 s had to stay, so the span for all errors shrank from 1.5 s to 1 s.

| Option | Verdict |
|---|---|
| Add 450 ms to every window | Tried first. It failed 11 tests, because the allowances of 0.7 s then reach past 21 s |
| Promise the refusal only after 21.5 s | Rejected. It weakens a promise |
| A larger margin in the log's window alone | Rejected on paper. Restored windows are reported like contacts, so the margin would count as presence and add up over failovers |
| **One margin of 0.4 s at the decision, and every allowance 0.4 s smaller** | Chosen. Stored and reported windows stay as they are |

| Time after the window | Before | Now, with the margin |
|---|---|---|
| A known contact | 0 | 0.4 s |
| A last contact that is not reported | -0.4 s | 0.2 s: it is reported from 0.2 s on |
| A contact in a pause, or a leader without a hello | 0.7 s | 0.7 s |
| A datagram that waited in a paused server | 0.5 s | 0.6 s |
| The log alone, at 2 Hz | 0 to 0.5 s | 0.15 to 0.65 s |
| The log alone, at 1 Hz | 0 to 1 s | 0 to 1 s, and the reported contact gives 0.4 s |
| A browser | 0.3 s and three round trips | 0.7 s and three, but at most 0.9 s and two |

**Faults that the old slack had hidden** showed when the tests' absences became 20.0 s, or in 200 random schedules of faults:

- At 1 Hz, room time ran on for only 0.7 s after a frame, so a contact late in a tick was dated too early. It now runs for at least a tick.
- A backfilled seat's window was to start at its reopening, but that entry caused no look at the log. At 1 Hz it started up to a second early.
- A new leader checked the windows only after its first frame. At 2 Hz, a failover just before the expiry seated a player after 21 s.

**A stored contact was a frame count,** which at 1 Hz leaves no slack on either side. Rooms of 5 Hz or less now also store the milliseconds, in bits that a frame count never uses. A value of an earlier release reads as before.
I had expected that to fix `a_recovery_at_1_hz_does_not_extend_the_reconnect_window`, which seated a player after 21.15 s, and was wrong. A recovery counted all the time since the newest frame as a pause, although up to a tick of it is none. It now counts that tick up to the latest stored contact; assuming half a tick would lose that much at each quick restart.
A recovery can also advance room time by a tick, and only its leader knew the restored local time that makes up for that. It now reports it, so that it outlasts a failover.

**Cost.** An absent player's seat expires 0.4 s later. Those rooms write up to four small WAL records a second for each token, instead of one for each tick.

**Tests.** `return_at_the_end_of_the_window_keeps_the_seat` was the expected failure, and also requires the refusal after 20.45 s and a tick. `window_keeps_both_limits_under_random_faults` is new.
Most timely absences of the rooms' tests grew from about 19.4 s to 20.0 s, and both checkers now require a seat until 20.0 s.
`replica_that_learns_of_a_recovery_late_reports_the_true_age_of_a_return` counted 0.8 s of a recovery's pause as absence. It now counts from the resumption, with 20.0 and 20.5 s instead of 19.4 and 21 s.

## On real processes

40 rooms at 1 to 120 Hz ran with debug assertions on three cores of a busy machine. Players were offline for 19 to 20 s, half of them for exactly 20.0 s, by a blocked link or a suspension.

| Random faults | Returns | Seats lost |
|---|---|---|
| Kills, pauses, cuts and damaged disks, before the stored milliseconds | 1,155 | 0 |
| Stops of all servers | 825 | 0 |
| Kills, pauses, cuts and damaged disks | 858 | 2 |

Both lost seats were in one room at 1 Hz, after 20.0 s. The record was not kept, so they are undiagnosed. My guess is that the reported contacts were lost with their replicas: the log alone leaves no margin at 1 Hz.
