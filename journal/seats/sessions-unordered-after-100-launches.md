# After 100 launches of a token, an older session superseded a newer one

**Found by** the author of [the order of sessions](record-older-session-supersedes-newer.md), by reading. It takes 100 launches that send a hello and die before their claim.

**Cause.** A replica recorded a token's first 100 sessions, and accepted every claim of a further one.

**Fix.** A further session replaces the oldest record. Its hellos may be replays of a forgotten session's, so they restart the reconnect window only once it has answered a challenge, and cause no report to the other replicas.
No bounded memory can tell such a first hello from a replay.

**Test.** `sessions_are_ordered_after_100_launches_without_a_claim` fails without the fix.

**Cost.** None below the documented limit of 100 sessions.

**The window of a later launch.** It restarts a round trip after the first hello. `launch_after_100_others_has_the_whole_window` shows a seat after 19.4 s at 200 ms, and passed without a change.
Only a launch beyond the limit that dies within that round trip, or returns in the window's last one, loses by it.
