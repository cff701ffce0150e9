# A removed server stopped redirecting before a long reconnect window had passed

**Found by** a review of the documents against each other.

**Cause.** A drain waited 21 s after a room's move, and for the room's own `reconnect_window_ms` only if the match had ended. After a scale-in, an absent player of a running match knew no running server.

**Fix.** The wait is the room's window for a live room too. A server cannot tell whether a player vanished just before it would have learned the new addresses, so it waits even if none is absent yet.

**Test.** `a_removed_server_redirects_for_the_whole_reconnect_window` failed before the fix.

**Cost.** Without a `bootstrap-address`, a drain that removes two of a room's servers takes up to that window and 1 s, at most 601 s. The systemd unit allows 900 s, not 300.
