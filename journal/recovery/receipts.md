# An objection could not be verified

**Found.** A model tester of recovery ended a match with an invented history after a restart of all servers. The first fix covered three intact disks only
(recovery-invented-history-ends-match.md), and in exchange let roommates outvote an honest player who alone had the lost frames.

**Cause.** A report was a length and a hash, which anyone can make up. Every threshold therefore favoured either a liar or a short log.

| Option (on paper, but for the last) | Verdict |
|---|---|
| Use the threshold of three logs with an empty disk too | A lone honest objector would lose its frames |
| Sign one span in eight | A liar claims the seven unsigned frames, which is also the usual honest loss |
| Take the MAC's bits from the span's hash | With 16 bits a client accepts another history within a minute in about 5% of cases |
| Ignore every report without a MAC | Released games would lose the protection that they have |
| **A 32-bit MAC of the room, length and chain hash with each span to a player** | Chosen |

**Fix.** The client keeps the newest *receipt*, also in its checkpoint, and reports it. One valid receipt that the log lacks stops a recovery, whatever the roommates say.
A report without one decides alone only if a disk is lost and no roommate confirms the log with a receipt: a liar can pose as a client of an earlier release, and such a roommate shows
that the game was rebuilt. A session gets one guess in each attempt of a recovery. A hello says whether the client reads receipts, so the wire version is unchanged.

**Tests.** `one_invented_history_does_not_end_a_match_that_two_disks_hold` failed before. Its invented history came from a second world with the same secret and room id, whose receipt is
valid, so it now alters the tag. The unaltered checkpoint is `the_receipt_in_a_stored_checkpoint_stops_a_short_log`. See also `one_connected_player_outweighs_three_short_logs`.

**Cost.** 4 bytes in each datagram with entries to a player (6 outside the steady form), one keyed BLAKE3 hash for each delivery of a room, and checkpoint version 4.
In a room that mixes clients of two releases, a lone objector of the earlier one can be outvoted.
