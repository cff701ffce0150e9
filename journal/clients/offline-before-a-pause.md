# A player who is offline before a backend's pause times out

**Found by** a model tester. The room keeps the seat for the whole pause, of up to an hour, and the session fails with `TimedOut` after `pause_timeout_ms`.

**No fix is possible in the session.** It hears nothing, whether the room is paused, has expired its seat, or has lost all its servers. Any room can be paused, so its settings tell nothing either.

| Option | Verdict |
|---|---|
| Wait for the longest pause in every outage | Rejected. `pause_timeout_ms` promises an error after 60 s, and every game would hang for an hour after its servers are gone |
| Wait only while the system accepts no datagram | Rejected. It misses a router that reboots, and a device without a network would wait an hour for a seat that is nearly always gone |
| Let the backend declare at the creation that it may pause | It would work, but it is a new feature |

**Test.** `known_issue_player_who_is_offline_before_a_pause_times_out`.
