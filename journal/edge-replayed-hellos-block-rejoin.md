# Replayed hellos locked a player out

**Found by** a model tester of the client-facing edge. Six recorded hellos, resent every 25 ms, made a relaunch at 60 ms RTT time out.

**Cause.** Each hello that matched no connection opened a pending one, and a token has four. Replays evicted each other in a cycle,
and with them the real handshake before its first message arrived.

**Fix.** A replica remembers the highest sequence of each hello nonce, and only a higher one opens a connection. A recorded hello thus
evicts at most once, and the real client's next hello is always new. Refusing superseded sessions would not cover the hellos of the
current one. A stateless handshake would need a new wire format.

**Failed attempt.** One sequence for each session also refused a new nonce with an old sequence, which is no replay.
`a_return_counts_from_its_hello_but_replayed_hellos_hold_no_seat` showed that.

**The first fix was incomplete.** It remembered 1,024 handshakes for a player's seats, and a recording of 1,100 cycled again. Forged notices of an unknown connection can make one session send that many.
A replica now remembers sessions. Each has its four latest handshakes, and the highest sequence of all earlier ones. Bounded memory cannot recognize any number of sessions, and a spectator token makes
new ones at will. So a full table also evicts from the IP address with the most connections.

**Limit.** A lockout now needs forged source addresses, and either the token or a recording of over 1,024 launches with it, of which 100 can be seated. For spectators it needs 1,024 hellos in each round trip.

**Tests.** `replayed_hellos_do_not_block_a_join`, `replayed_handshakes_of_one_session_from_forged_addresses_do_not_block_a_join` and `hellos_of_any_number_of_sessions_from_one_address_do_not_block_a_join`
each failed before its fix.

**Cost.** About 64 bytes for each session on each replica, a linear search for each hello, and a sort for each eviction.
