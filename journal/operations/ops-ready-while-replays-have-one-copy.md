# Every server was ready while replays had one copy

**Found by** a tester of the operator's tools. Each of three servers was killed and replaced by one with a new id, as soon as every
`/readyz` succeeded. All 20 results and replays were lost.

**Causes.**

1. A holder required two other copies only if the asking node had held the record. Otherwise one sufficed.
2. That one could be on the dead server, which gossip lists as alive for seconds. The new server kept such a confirmation, and became ready
   at the moment when the dead one was listed as down, which is when copying begins. Confirmations of live rooms had the same flaw.

**Fix.** Every record must be on three servers, or on all that do not refuse copies, and in two zones. A starting node asks that of its own
records too. When a node stops, all confirmations are discarded and asked for again after 300 ms, by when those in flight have arrived.
A record that its holder cannot upload no longer keeps other servers unready until it expires, because waiting cannot restore it.

**Rejected.** Requiring the third zone too: where rooms are placed in two zones, some record is always in its first second, and no server
would become ready under load.

**Tests.** `a_server_with_a_new_id_is_restored_only_with_the_copies_of_its_predecessor` for the first cause. The simulator's
`a_server_with_a_new_id_is_not_ready_before_it_has_the_replays_of_its_predecessor` fails with only the first one fixed.

**Cost.** A server that starts while a holder is away waits for its return, or for the 20 s after which its copies are replaced. So a
replacement with a new id takes that much longer to become ready.
