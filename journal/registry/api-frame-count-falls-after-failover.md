# The room API's `frame_count` decreased after a failover

**Found by** the author of [the stable view](../recovery/record-api-view-discarded-by-recovery.md), by reading, and reproduced on virtual time.

**Cause.** The API counts stable frames. A leader learns first that a frame is stable, and its successor reported less until a player had acknowledged a newer one.

**Fix.** A leader marks its description while a frame of an earlier leader is not known to be stable. An inspection then retries, and a kick waits. Tokens, commands and listings have no frame count, and do not wait:
a relaunched app may need its token while no player is connected.

**Rejected.** Reporting only what a peer also knows to be stable needs no wait, but that count can be below the frame of a command that the API has just confirmed.

**Test.** `the_reported_frame_count_does_not_decrease_after_a_failover` failed before the fix.

**Cost.** After a leader's death, an inspection waits for one round trip to a player. If no player is connected, it gives 503 until that server returns, or for 20 s.
