# Why the end takes two commits

**Problem.** Seed 4137466 (simulated, at `f15d712`) served no result for a match whose players had seen it end. I expected a fault of the
directory or the archive, but no replica had archived it. Within 10 ms of the end's commit one server was lost and another lost power. The two
remaining logs had the end, and neither disk showed that it was committed. Such a recovery needs the players, who had left. Unless a server with the
lost one's id starts within 15 minutes, the room is given up. The seed took three faults to get there; the directed test needs a power loss and one
server that does not return.

Writing the stable length at the end, and announcing the commit at once, had each narrowed this window. The missing invariant: **no player
leaves while a recovery could need it.**

| Option (on paper) | Verdict |
|---|---|
| Recover without witnesses if the best log has an end, at once or after 20 s | With one old disk, the players may have another end, or more frames. The result would be wrong |
| The same only if both logs have the end | Leaves the common case, in which the leader and one follower committed it |
| A durable commit length in acknowledgements | Two syncs in sequence, and a third length on the wire for followers that deliver |
| **One more entry after the commit, and nobody gets the end before that is committed** | Chosen. Any two logs then include one that proves the commit |

`Finished` already followed only a committed end, so one without seats is the confirmation, and no format changes. The replica's decoded history
stops before an unconfirmed end, which withholds it from players, spectators, the API and the archive in one place. It costs a commit for each match,
and delays the end event by that round trip and sync. The last frame is not delayed.

`a_result_survives_a_lost_server_and_a_power_loss_at_the_moment_that_a_player_gets_the_end` fails without it. It also fails with the entry alone,
until the recovery reads the proof.
