# Two owners that woke from a pause answered alone

**Found by** a model tester of fleets.

**Symptom.** Two of six servers were frozen for 20 s, and woke before their links did. They gave 404 for up to 10 of 40 live rooms, and
made second rooms for 3 to 14 of 40 keys.

**Cause.** An owner stayed established until its own member list showed that it was cut off. That takes seconds of running time, and
about a minute for two of 300 servers. The others go on after about 13 s.

**Fix.** Being established is a lease of 5 s (`lease.rs`). Messages from two other servers renew it, or from a majority. Three servers
that are cut off together are awaited for 70 s, in which their own lists lose the majority. From 400 servers on, that needs more of them,
so the lease needs one server in 100. An expired lease discards the confirmations before the next message is handled.

| Option (on paper) | Why not |
|---|---|
| Only detect a jump of the clock | Misses a partition in a large cluster |
| Poll a majority for each renewal | About 60 more messages a second for each node of 300 servers, which doubles the idle traffic |
| A lease of 10 s | Messages that waited in a socket during a pause of 9 s would renew it beyond the 13 s |

**Tests.** `two_owners_that_wake_from_a_pause_do_not_answer_alone` and
`two_owners_that_are_cut_off_from_a_large_cluster_bind_no_key_after_the_others_have_gone_on`.

**Cost.** No message. A node that was silent for about 5 s runs a round of confirmations, as it did if it was listed as down.
The lease cannot see a pause during which the monotonic clock stood still.
