# A spectator waits for an acknowledgement that reached no replica

**Found by** simulator seeds. 41400897 stalled for 4.8 s, and was suspected to be a regression because it passed at an earlier commit. Its trace shows the documented wait for a witness.

**Cause.** The only player acknowledged a frame to a leader that had just died, and was killed before it hedged. Its new session is no witness until its claim is stable. So the
spectator and that session waited for the dead server's return, or for [the release](../recovery/stable-prefix.md) after 20 s. The record counts the acknowledgement from when it was sent.

**Not fixed.** The surviving servers see the same as if the player had never received the frame, and then [a recovery may discard it](stalls-in-seeds.md#what-physics-forbids).
Sending every acknowledgement to all replicas would narrow the case at three times the uplink packets, and was not tried.

**Test.** `known_issue_a_spectator_gets_a_frame_whose_only_acknowledgement_went_to_a_dead_leader`. My first attempts passed: a distant player gets a frame only after the followers know that it is stable.
