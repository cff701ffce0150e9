# Replayed hellos locked a player out

**Found by** a model tester of the client-facing edge. Six recorded hellos, resent every 25 ms, made a relaunch at 60 ms RTT time out.

**Cause.** Each hello that matched no connection opened a pending one, and a token has four. Replays evicted each other in a cycle,
and with them the real handshake before its first message arrived.

**Fix.** A replica remembers the highest sequence of each hello nonce, and only a higher one opens a connection. A recorded hello thus
evicts at most once, and the real client's next hello is always new. Refusing superseded sessions would not cover the hellos of the
current one. A stateless handshake would need a new wire format.

**Failed attempt.** One sequence for each session also refused a new nonce with an old sequence, which is no replay.
`a_return_counts_from_its_hello_but_replayed_hellos_hold_no_seat` showed that.

**Limits.** A replica remembers 1,024 handshakes for a player's seats and 4,096 for spectators, so a recording of more handshakes than
that still cycles.

**Test.** `replayed_hellos_do_not_block_a_join` failed before the fix.

**Cost.** 32 bytes for each handshake on each replica, and a linear search for each hello.
