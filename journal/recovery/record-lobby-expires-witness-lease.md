# A room that had waited 19 s in its lobby could not recover from two servers

**Found.** A tester with a record of requests restarted one server beside a dead one. Running rooms resumed, and waiting rooms never did.

**Cause.** A session renewed its `WitnessLease` only with a timing report, and a room has none before its start.

**Fix.** Before the start, any answer of the primary renews the lease at its arrival. A burst of queued answers counts once, because a contact needs
another a second later. Only a path that keeps delivering answers several seconds late could stretch the lease of a waiting room.

**Test.** `players_in_a_long_lobby_stay_current_witnesses` failed before.

**Cost.** None.
