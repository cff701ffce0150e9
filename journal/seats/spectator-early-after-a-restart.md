# A delayed spectator got a burst of frames early after a restart of all servers

**Found by** the author of [the fix for pauses](spectator-early-after-a-pause.md), by reading. On virtual time, a pause of 3 s and then a restart shrank a delay of 8 s to 5.9 s.

**Cause.** The replicas kept the late frames only in memory.

**Fix.** In a room with a delayed spectator, each replica writes them to notes in its WAL. A note has the frame, and by how much it lags the schedule of the newest frame. A restart dates it by the newest frame on the disk, as if the restart had taken no time.

| Option | Verdict |
|---|---|
| Store each frame's age once a second | Rejected. A restored age is up to 1 s too low, and a spectator that is ahead of a limit is exempt from it |
| The offset to the newest frame | Chosen. It changes only during a burst |

The first version still failed after the last frame, where only a stored age dates that frame. There, no spectator is exempt for 2 s after a restart that restored frames.

Random runs of three faults on virtual time then showed three more causes. Dating the frames again at each commit of a catch-up changed nothing, and was undone.

| Cause | Fix |
|---|---|
| A follower that restarts after the last frame has a stale age | It dates the frames again when a peer reports the age |
| One that was down at the last frame dates them by its old log | It dates them again when it commits that frame |
| A late frame replaced the earlier ones that it covers, and was then ignored as false | Covered frames stay while there are at most eight |

In 1,000 such runs a frame was over 150 ms early in 37 before, and now in one, by 263 ms. That is measured from a player's receipt: the burst came 3,000 ms after its late commit, as it should. The stalls over 300 ms add up to 1,494 s, against 1,500 s.

**Tests.** `late_frames_keep_their_delay_across_a_restart_of_all_nodes`, the two `late_frames_keep_their_delay_at_a_follower_` tests and `false_late_frame_of_a_returning_leader_does_not_replace_a_true_one` each fail without their part.

**Cost.** 16 more notes in a replica's state record, in those rooms only, and a few such records after a stall. The record's format is unchanged. The restart's duration adds to the delay of those frames. After the last frame, a restart can stall a spectator for up to 1 s if there was a burst within its delay.

**Superseded** by [frame times in the log](frame-times-in-the-log.md).
