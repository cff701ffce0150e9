# A server never exited after only its first thread had given up

**Found** by a model developer, by reading, and then shown in the simulator.

**Symptom.** All servers drain. Thread 0 of one finds that no server stays, and exits. Another server is back before thread 1 has come to the same conclusion. Thread 1 then drains for good.

**Cause.** It waits for the registry to release the server's vote, and thread 0 carried the registry's datagrams.

**Fix.** Once it has handed over everything else, it exits too, and the server's status is 2. Stopping it at once would cut short what the returned servers can take.

**Test.** `a_server_exits_if_others_return_after_only_its_first_thread_has_given_up`.

**The other order.** `deep_random_operations_of_the_manual` then hung in 2 of 10 seeds, 5304 and 5306. Thread 1 had exited, so the server sent no `Leave`, and thread 0 had nothing left to report.
That was new with the rule that a voter needs an answered `Leave`. Any thread's exit now counts, and the test has both orders.
