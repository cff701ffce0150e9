# One spectator token took a thread's whole background budget

**Found by** a review of the match features, by reading. Reproduced on virtual time: with 40 connections on each node that ask for snapshots, a spectator of another room got 3 frames in a second, not 60.

**Cause.** The budgets for catch-up and for spectators were token buckets that served whoever asked first. The only other limit was for each connection, and a spectator token opens 1,024.

**Fix.** `FairBudget` accounts the granted datagrams in a virtual fair queue. While that queue exceeds the burst, only a flow below its even share is served. A flow is a room's entries or its snapshots,
so snapshot requests do not starve the same room's spectators either.

**Rejected.** A limit for each room of the rate over the number of active rooms: a hundred rooms with one spectator each would hold a popular room to 1% of an idle budget.

**Limit.** A room's spectators share one token, so a thousand connections of one person get the share of a thousand spectators within that room.

**Tests.** `spectator_with_many_connections_stalls_no_spectator_of_its_own_or_another_room` failed before the fix, and `fair_budget`'s unit tests check the shares and the total.

**Cost.** Three tree updates for each background datagram; not measured. When many rooms start a catch-up at once, their first datagrams leave at up to twice the rate.
