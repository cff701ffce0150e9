# During an upgrade, a delayed spectator stalls after it leaves a server of c8de75d

**Found by** a model tester of seats, on real processes. It is a regression of [the fix for forged acknowledgements](spectator-forges-acknowledgements.md).

**Symptom.** Two upgraded servers stop for 2 s, and 2 s later the one of `c8de75d` is killed. 16 of 32 spectators with a delay of 6 or 12 s stalled for 1.3 to 2.0 s while the players got frames. With three upgraded servers none did.

**Cause.** A server of `c8de75d` releases the burst after a pause early, and signs no receipts. The next server has no proof that the spectator is ahead, and holds it until its delay is right again.

**Not fixed.** To believe the spectator without a receipt is the bug that the fix closed.

**Test.** `known_issue_spectator_that_got_a_burst_early_without_receipts_does_not_stall_at_another_replica` stalls for 2.0 s. It has no server of that release: a restart of all servers causes the early burst,
and the spectator's messages lose their receipts. With the receipts it passes.

What concerns older servers or clients [no longer exists](../storage/one-version-for-each-wire.md).
