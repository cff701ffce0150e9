# A receipt did not stop a restored voter in a match that had recovered before

**Found by** a model reviewer of the exclusions. The [fix for late receipts](recovery-late-receipt-stops-roommates.md) caused it.

**Symptom.** A match recovers from restarts. Later a voter is restored from a [memory snapshot](memory-snapshots.md) beside a lagging one. They confirmed other frames, although a connected player had a receipt for the first ones.

**Cause.** After such a recovery replicas ignored every unasked receipt, since it might be of a history that the recovery had discarded.

**Fix.** A client keeps the epoch of the message that a receipt came in, also in its checkpoint, and sends it in the unused nonce of an unasked report. A replica ignores only receipts from before its latest recovery from restarts.

| Rejected, on paper | Why |
|---|---|
| Use the epoch that every message has | It is the highest one that the client has seen. A late player has the new one after its first reply |
| Put the epoch under the MAC | A log that has lost a recovery must verify objections of an epoch that it does not know, so every report would grow |
| Count a receipt only while a voter is silent | A restored leader commits before it suspects anyone |

**Tests.** `a_connected_player_stops_a_restored_voter_in_a_match_that_has_recovered` and `a_relaunched_app_stops_a_restored_voter_in_a_match_that_has_recovered` failed before.
The model `receipts_in_a_recovery` now shows receipts with their epochs, and the room must still settle. It has no memory snapshots.

**Cost.** 8 bytes in the checkpoint of such a match. A player who does have discarded frames can pause the match after the recovery, as it could have during it, by naming a false epoch.
It does so honestly if the damaged disks had also lost a recovery with a higher epoch. Both take two damaged disks or a [false witness](recovery-false-witness.md), and work only until the new history is as long as the player's.
