# What `agreed` means

**Problem.** A result said `agreed` if any two clients had once reported the same checksum and the leader had seen no difference.
Four simulated matches of four seats and 600 frames showed what that hides:

| Case | Result of `402d2b3` | Cause | Result now |
|---|---|---|---|
| A seat differs from frame 598 | `agreed` at frame 588 | The end was appended with the last frame, before any client had simulated it | `disagreed`, with that seat |
| The differing seat reports nothing | `agreed` at frame 588 | Two reports made an agreement | `unreported`, with that seat as silent |
| Checksums on every second frame | `agreed` at frame 593 | A batch held consecutive frames, so each gap emptied the client's queue, and clients sent different frames | `disagreed`, at the next such frame |
| Two seats differ, at different frames | Only the first is named | The log took one `Desync` entry | Both are named |

## Comparing the last frame

| Option | Verdict |
|---|---|
| Append the verdict after `Ended` | Rejected. A served result would change, the replay would lack the verdict, and an ended room would need a leader. |
| Wait at the frame limit, which clients know, with no new entry | Rejected. Clients cannot know the last frame of a requested end, and a successor would resume the match. |
| A `Stopped` entry, the players' final batches, and then `Ended` | Chosen. A successor finds `Stopped` in its log, and the clients repeat their batches to it. |

The cost is one round trip of the slowest player between the last frame and `Event::Ended`. A client marks its batch as final even if it
is empty, so a game without checksums delays nobody. Only a player who vanished within the last 1.5 s costs the timeout of 1.5 s, and
the timeout can only name a seat as silent. My first version also waited for a player who had been absent for 19 s, which an existing
test of the reconnect window noticed.

A seat cannot leave after `Stopped`: a client could otherwise see the last frame, leave, and so avoid being counted. A seat that has
differed has no further vote, because a frame that only it and one correct seat reported is a tie, which would name both.

No fourth value such as `incomplete` was added, so that programs which match on the three values keep working. Logs and archives of
`402d2b3` list no reporting seats, so their `agreed` now reads `unreported`, with the same `last_agreed_frame`.

## Missed markers in the synctest

A game that repeats its previous input on a missed marker, and keeps that input outside its saved state, passed the synctest. Putting
markers into the confirmed frames would have changed the outcome of every scripted test that a studio has. Instead each frame is also
simulated with markers, as a misprediction: once when it is new, and once after the deepest rollback. The two checksums must be equal.
