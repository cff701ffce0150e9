# A receipt did not stop a restored voter in a match that had recovered before

**Found by** a model reviewer of the exclusions. The [fix for late receipts](recovery-late-receipt-stops-roommates.md) caused it.

**Symptom.** A match recovers from restarts. Later a voter is restored from a [memory snapshot](memory-snapshots.md) beside a lagging one. They confirmed other frames, although a connected player had a receipt for the first ones.

**Cause.** After such a recovery replicas ignored every unasked receipt, since it might be of a history that the recovery had discarded.

**Fix.** A receipt's MAC covers the epoch of the message that it comes in. A client keeps that epoch, also in its checkpoint, and sends it with each report. A replica ignores only receipts from before its latest recovery from restarts.

| Rejected | Why |
|---|---|
| Use the epoch that every message has | It is the highest one that the client has seen. A late player has the new one after its first reply |
| Send the epoch in the unused nonce, outside the MAC (built) | A model reviewer noted that a player with discarded frames could name any epoch and stop the match: `a_late_receipt_with_a_false_epoch_does_not_stop_the_roommates` |
| Count a receipt only while a voter is silent | A restored leader commits before it suspects anyone |

**Tests.** `a_connected_player_stops_a_restored_voter_in_a_match_that_has_recovered` and `a_relaunched_app_stops_a_restored_voter_in_a_match_that_has_recovered` failed before.
The model `receipts_in_a_recovery` now shows receipts with their epochs, and the room must still settle. It has no memory snapshots.

**Cost.** 8 bytes in the reports and the checkpoint of such a match. If damaged disks have lost a recovery whose epoch exceeds the next one's, a late player with frames of it pauses the match.
That takes two damaged disks, or one and a [false witness](recovery-false-witness.md), and works only until the new history is as long as the player's. The replicas see the same after a snapshot from before a change of epoch, so the pause wins.
