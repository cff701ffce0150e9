# An outage in a backend's pause ended the session

**Found by** a model tester: a player who was offline for 65 s of a pause got `TimedOut`, and lost a seat that the room still kept.

**Cause.** Only the leader's annotations, every 500 ms, kept `pause_timeout_ms` from applying in a pause. An offline player gets none.

**Fix.** While the received log ends in a pause, the timeout is longer by what remains of the room's hour of pauses. No timeout at all was rejected: the session would never end if the servers are gone.

**What remains.** A player who went offline before the pause, or a game of an earlier release, still times out. The first cannot tell this from a dead cluster, which is what `pause_timeout_ms` is for. A new session with the same token gets the seat.

**Tests.** `outage_in_a_pause_outlasts_the_pause_timeout` and `paused_session_without_servers_times_out_after_the_longest_pause` failed before.
