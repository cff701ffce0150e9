# An incomplete drain cost a server its vote

**Found by** a model tester of the room API.

**Symptom.** Six servers got SIGTERM. The three that exited last started first, and made second rooms for 19 to 35 of 200 keys.

**Cause.** Only a node that went down while serving counted as failed. One that went down while draining stopped being a voter at
once, although it had handed nothing over, so the later `members` files omitted it. Three of three were a majority.

**Fix.** A node is *missing* if it is down without a handover, whatever its phase. It stays a voter, counts toward a mass failure
and is sent digests, like a crashed one. Admission and the end of a full stop still tell a crash from a drain.

**Tests.** `the_servers_that_exit_last_in_a_full_stop_remember_those_that_handed_nothing_over`, and the random sequences of
`operator_actions.rs` in the `cluster` crate and on real processes.

`an_announced_scale_in_across_zones_delays_no_creation_by_a_second` depended on the bug. Its six servers exited with
`is_drained = false` and live rooms, which is an interrupted drain. They now exit with `true`. Its limits are unchanged.

**Cost.** After interrupted drains of three servers across zones, keys that they could hide get 503 for 70 s, and for 10 minutes if
they were a majority, or until they start again.
