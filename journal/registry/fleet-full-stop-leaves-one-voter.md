# A gradual full stop left one voter

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Five servers drained one after another. The first four started again, and refused every key. This was a regression.

**Cause.** The list had shrunk to the last server, so that it could add new ones after a scale-in to one.

**Failed attempts.** Keeping two drained voters, while the last server could still add new ids alone, [made second rooms](fleet-sole-voter-splits-cluster.md) and was undone.
Keeping them without that exception is safe, but then a scale-in to one server and a scale-out refuse all keys: `a_drain_that_leaves_one_server_is_a_handover` failed.

**Not fixed.** The drained servers cannot know whether the last one has gone on, so one of the two cases must wait for an operator. The scale-in takes no fault, and this case takes a lost server.

**Test.** `known_issue_a_gradual_full_stop_makes_no_server_indispensable`.
