# A player who returned within its window could not complete a recovery

**Found.** A review of the weakened promises: with one server dead and one restarted, players who returned after 19.5 s left the room paused.

**Cause.** A recovery from two servers needs one witness with a [lease](recovery-released-result-discarded.md), which lasts 17 to 18 s from its last frame. The client judged it
when it reported. But the lease only has to exclude a release, and no leader can release anything once two servers have promised a new epoch.

**Fix.** The request says for how long those promises have held, less 5% for drift and less any stall of the coordinator. The client reports whether its lease held that long ago.
A delayed request only makes that time later. The time restarts if the other server does.

| Rejected (on paper) | Why |
|---|---|
| A lease of 24 s and a release after 25 s | Results, repairs and relaunches would wait 5 s longer after a single failure, and leaders of `c8de75d` release after 20 s |
| The client reports the lease's age, and the coordinator subtracts | A delayed report would seem younger than it is |

**Tests.** `players_who_return_late_in_their_window_complete_a_recovery_from_two_servers` failed before. `a_long_request_for_witnesses_does_not_revive_a_lease_that_a_release_has_outlasted` guards the other side.

**Cost.** Up to 5 bytes in the datagrams of a paused room.

**What remains.** The second server must be back within about 18 s of the last frame that any player received. Later, the two cannot tell a pause from a release by the third server
and a disk that has since been restored, so the room waits for the third. Any limit of this kind is passed by a longer outage.
