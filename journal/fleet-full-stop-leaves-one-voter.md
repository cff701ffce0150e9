# A gradual full stop left one voter

**Found by** a model tester of the [agreed voters](agreed-voters.md), on real processes.

**Symptom.** Five servers drained one after another. The first four started again, and refused every key. This was a regression.

**Cause.** The list had shrunk to the last server, so that it could add new ones after a scale-in to one.

**Fix.** Two drained voters stay. The last server may still add new ids alone, but not beside a drained server that has returned.

**Cost.** If it does so while the other two start again behind a partition, both sides go on. Each side sees exactly a case that must: a scale-out, and a full stop that one server does not survive.

**Test.** `a_gradual_full_stop_makes_no_server_indispensable_and_no_second_room`, which failed first.
