# With large replays, a healthy drain failed for lack of progress

**Found by** a model tester of the operator's tools. With 96 replays of 17 MB on one thread, each drain exited with status 2 after 25 s.

**Cause.** Our regression, from [reading copies back in a drain](../results/archive-drain-counts-corrupt-copy.md). An offer is answered once all its records are verified, at 64 MB/s, and the sender saw nothing until then.

**Fix.** The receiver's `Wait` says how many chunks it has read, and an increase counts as progress. A hung disk still ends the drain with an error.

**Rejected.** A limit on an offer's bytes. One replay can have 1.8 GB, and an offer also waits behind those of other senders.

**Test.** `a_peers_verification_counts_as_progress_while_it_advances` failed before.

**Cost.** Up to 11 bytes in that message.
