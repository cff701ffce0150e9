# A server that missed a drain stopped the listing

**Found by** a model tester of the room API.

**Symptom.** One of five servers was cut off for 8 s while another drained. Afterwards the listing gave 503 on all four, for over 20 minutes.

**Cause.** A handover was announced once. Anti-entropy compared only the running nodes, so "down, failed" and "down, handed over" looked equal.

**Fix.** Digests also compare the [table of departures](../operations/ops-returning-server-revives-removed-members.md), which also has the costs.

**Test.** `a_node_that_was_cut_off_during_a_drain_learns_of_the_handover`.
