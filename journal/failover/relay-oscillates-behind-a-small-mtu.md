# A player oscillated between a relay and a leader whose large datagrams are dropped

**Found** by `player_plays_on_if_the_paths_from_one_or_two_replicas_drop_large_datagrams`, which failed after [a change of the repeats](../netcode/loss-taken-for-a-queue.md), and earlier for [a shorter timeout](death-during-a-catch-up.md).

**Cause.** A trace showed that the test had passed by luck. The client left the leader because it fell silent, and returned after four answers to its probes, which are small. It did that about every 1.5 s, and some of those rounds stalled it for over a second.
Only a stream that had been stuck for 1.5 s kept it from returning.

**Open. Tried** in `85dad3c5`: a client that needs a relay again within 1 s of its return stays away from that leader for the same 30 s. That test passed. But in that build a rolling restart of three servers with empty disks failed in 20 of 20 seeds,
because the drains did not end, and a catch-up on a distant and lossy link failed too. We did not trace either. Our guess is that the rule also fires in a planned handover, and keeps players on the draining server.

**Next:** require two such relapses in a row, and end the hold-down when the leader changes.
