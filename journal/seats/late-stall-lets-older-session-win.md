# After a stall of the servers, an older session superseded a newer one

**Found by** a tester of recent fixes, in 23 of 240 rooms. Two sessions started 0.5 s apart, and the older one came online just before all servers stopped for 0.7 s.

**Cause.** A regression of `58e3aef`. A replica cannot tell a stall from a jump of its clock, so it adds each stall to every session's start. After a real stall, only a further hello restores the true start.
The challenged holder sent one and the waiting claimant did not, so the claimant seemed newer.

**Fix.** A replica also keeps each start without the stalls. If a claimant is older by that value, and has answered no challenge since the stall, its claim waits and the replica drops its connection.
The next handshake restores its start, and discards the comparisons that used the shifted one. Proofs still use the shifted start, so a jump makes no false proof.

**Rejected.** Only comparing the unshifted starts. The holder's answer would still prove nothing against the shifted start, and the claim would be accepted.

**Test.** `stall_of_the_servers_does_not_make_the_older_session_newer` in `crates/node/tests/rooms/reconnect/session_order.rs`. Without the fix, 6 of its 30 timings fail. With it, the tester's script shows 0 of 240 rooms.

**Cost.** Such a claimant repeats a handshake. Its wait keeps the limits of 2 s for a silent holder and 10 s in all.
