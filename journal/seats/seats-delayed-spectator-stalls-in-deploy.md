# A deploy starts a spectator's delay again

**Found by** a model tester of seats and results. A deploy 15 s after the end froze a spectator with a delay of 30 s for 15 s.

**Cause.** Each replica counted from the moment at which it applied the end. The log has no times.

**Fix.** Replicas with a delayed spectator report the age of the last frame to each other once a second, and write it to their WALs (`ages.rs`). Every
value is a lower bound, so they take the maximum. The [join timeout](seats-join-timeout-restarts-on-new-replica.md) had the same mistake, and uses the same mechanism.

I first planned a new kind of room message. A server of the previous release discards the rest of a datagram at an unknown kind, with other rooms' entries in it, so the
report is encoded as a contact without seats, which it ignores.

**Tests.** `restarts_after_the_end_do_not_start_the_delay_again` and `restart_of_all_nodes_after_the_end_costs_at_most_a_second_of_the_delay` failed before the fix.

**Cost.** One WAL record and two messages a second for each such replica. The time for which all three are down does not count.
