# Tokens named only ports that fewer threads had closed

**Found by** a tester of operations. After a rolling restart from three threads to one, 11 of 30 relaunched players reached no server.

**Cause.** A token names the port of each replica's thread, and a server binds only the ports of running threads.

**Fix.** Without a `bootstrap-address`, a token has the first port of one replica's server as its fourth address, unless all replicas are on first threads. Every released client tries it.

**Rejected.** Keeping the ports of removed threads open. A server that restarts with an empty disk does not know them.

**Limits.** A token has room for only one more address, so that server must be running. Tokens of an earlier release lack the address.

**Test.** `every_token_names_a_port_that_stays_open_with_fewer_threads`.

**Cost.** A longer token. At a join, that thread searches for the room and redirects, as for a bootstrap address.
