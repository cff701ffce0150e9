# Inputs that were queued in a pause keep an offline player's seat beyond 21 s

**Found by** a model tester of clients' records. A 5 Hz room paused for 5 s, and a player went offline 0.7 s later. 3 of 3 were seated again after 22 s. `c8de75d` has it too.

**Cause.** A roommate with a smaller prediction window had queued fewer inputs, so the leader moved the schedule and played the rest of the longer queue at the tick rate.
The log shows each frame with the seat's input as a contact. The window is longer by what is left of the queue, at most 64 frames.

| Attempt | Result |
|---|---|
| Mark a silent player's queued inputs as absent | The seat expired in time, but timely inputs were missed. `room_resumes_from_a_pause_of_any_length_without_misses_or_further_freezes` and a test of presses failed. Undone |
| Close the whole longer queue at once | Not built. The roommate would miss seconds of inputs |
| Expire by the leader's own latest contact | Not built. Followers report no contact while the log shows the player, so it would refuse a timely return. The leader would have to ask both, and a successor could not |

**Since fixed** by [logging the silence](dating-contacts.md).
