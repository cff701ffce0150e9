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

**The second fix was incomplete too.** With forged source addresses, a recording of over 1,024 launches still cycled. No table can close that, so the handshake now survives an eviction.
The welcome's nonce is a cookie: a serial number, the claim count and a tag under a key that only the connection table has. The hello with which a client confirms a welcome had padding for the
connection id and the first nonce, so the belief above that this needs a new wire format was wrong. A confirmation restores an evicted connection, and takes it out of the class that hellos can evict. Spectators now confirm too.

A cookie must not restore a connection whose channel was used, because that would repeat nonces. Any removal other than the eviction of a pending connection therefore revokes the token's cookies up to that serial number.
A restored connection validates its address again. The filter stays: it keeps replays from replacing a session's [challenge](record-older-session-supersedes-newer.md).

**Limit.** Clients of `c8de75d` send no confirmation, and have only the filter.

**Tests.** `replayed_hellos_do_not_block_a_join`, `replayed_handshakes_of_one_session_from_forged_addresses_do_not_block_a_join`, `hellos_of_any_number_of_sessions_from_one_address_do_not_block_a_join` and
`hellos_of_any_number_of_sessions_from_forged_addresses_do_not_block_a_join` each failed before its fix. `confirmation_restores_an_evicted_connection_once_and_only_in_its_own_table` covers the revocation.

**Cost.** About 64 bytes for each session on each replica, a linear search for each hello, a sort for each eviction, two hashes for each handshake, and 128 bytes for each handshake of a spectator.
