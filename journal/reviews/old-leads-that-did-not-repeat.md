# Leads from earlier seeds that did not repeat

A model reviewer gave each a directed case on virtual time. A case that passes does not show what the seed had met.

| Lead | Seeds | Result |
|---|---|---|
| A server with a wrong client address still has a replica after 30 s | 5934897, 5935730 | It had none after 10 to 17 s, in 56 runs with 4 to 7 servers at 1 to 60 Hz. `a_server_that_restarts_with_the_client_address_of_another_has_no_replica_after_30_s` |
| No catch-up in 10 s with eight inputs of 128 bytes at 120 Hz | 8055124 | After 18 s of absence and at 10% loss it took 2.4 s at a round trip of 120 ms, and 5.8 s at 250. `a_player_catches_up_with_the_largest_frames_within_10_s_on_a_distant_and_lossy_link` has no backfill and no failover |
| Creation takes over 1 s beside a server with a small MTU | 36006438 | Not in 28 runs of the control plane: `a_server_whose_large_messages_are_lost_delays_no_creation_by_a_second`. Its rooms commit without that limit, so **this does not refute the seed**. In whole-system runs the slowest creation took 0.4 to 3.7 s, with requests to the sick server not told apart |
| A server in a crash loop wins elections between its crashes | 5932754 | It never led again in 48 runs with three servers and 1 to 100 ms between zones. Those had no other election for it to win, so **this does not refute the seed** either |

**Not tried.** Inputs that the [promise check](promise-check.md) skipped without a fault, and the stalled stream of seed 8023264.
