# False epochs kept a match from starting or ending

**Found by** a model tester of the client-facing edge. A player that added 1 to its epoch and withheld its last checksum kept a room
from ending for as long as it sent. The join timeout never passed either, and drains exited with status 2.

**Cause.** A leader must exceed an epoch that a witness has promised to a failed recovery, and cannot verify the report. It did so
every 250 ms. Each ballot made a new sequencer, which restarted the waits of 1.5 s and 2 s and discarded the checksums so far.

**Fix.** Such a ballot keeps both deadlines, the checksums and the deferred outcomes, since the leader and its log are the same.
Keeping only the deadlines would let a player make its roommates silent just before the end. After eight such ballots, a token gets
another only 5 s after the room's latest. That interval is the room's, so that several players cannot take turns to block a drain.
Signed epochs would need a new wire format.

**Failed attempt.** The first version restored the waits right after `exceed_epoch`, when the replica is only a candidate.
The script passed, but the test's match ended 2.08 s late, which is the eight ballots. The waits are now stored with their ballot.

**Tests.** `false_epochs_delay_neither_the_start_nor_the_end` and `false_epochs_start_few_ballots` failed before the fix.

**Cost.** An honest player's ninth failed recovery on one leader can stall that player for up to 5 s.
