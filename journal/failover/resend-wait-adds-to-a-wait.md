# The wait for resends added to a frame's wait

**Found by** `saturated-storm.toml`, once [wider checksums](../seats/checksum-halves-cancel.md) had added load: a room stalled for 320 ms.

**Cause,** from a trace. The leader's socket backlog kept the room almost 400 ms behind its schedule. A frame that had been awaiting an input for 68 ms crossed that threshold, counted as a pause, and got a further 100 ms.

**Fix.** Those 100 ms count from the start of the frame's wait, or from the end of a stall of at least that length. Seed 1 fell to 251 ms, and seed 14 from 300 to 226.

**Test.** `groups_and_waits_stay_below_the_stall_limit_in_a_reconnect_storm`.

**Still open.** With all high halves forwarded, seeds 16 and 22 of 24 kept stalls of 304 and 323 ms, which I did not diagnose.
