# A fast clock released a result that a recovery then discarded

**Found by** a model tester with a record of requests, on real processes.

**Symptom.** With a leader's clock 25% fast, players offline for 18 s and one old disk, 5 of 6 rooms got two results.

**Cause.** The leader counted the 20 s before a [release](recovery-released-result-discarded.md) alone, so it released while the witnesses' leases still held. A coordinator with a fast clock likewise
overstated the age of its promises, which revived expired leases.

**Fix.** Both times must also have passed on a peer's clock, which every heartbeat already carries, also in `c8de75d`. A release needs a follower anyway, and a recovery a supporter.

**Rejected.** A bound on drift in the fault model would be a weaker promise.

**What remains.** Both servers' clocks can be fast. The two see exactly what they see with correct clocks and players who stay away for 20 s, when a relaunched app must get its frames although a server is down.
Only [giving up the recovery from two servers](recovery-false-witness.md) would close that.

**Tests.** `a_fast_leader_releases_nothing_that_a_witness_can_discard` and `a_fast_coordinator_revives_no_lease_that_a_release_has_outlasted` fail with the local clock in place of the peer's.
The second one first passed even so, because [another bug](record-entries-hide-promise-age.md) withheld the age.

**Cost.** A release beside a follower with a slow clock comes that much later.
