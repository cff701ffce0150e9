# Colocated players deposed a leader that only waited for their own link

**Found** while looking for what begins [the collapse of single machines](../scale/where-the-time-goes.md#the-full-size-again). In a simulation, a link that dropped the servers' datagrams for 0.6 s and passed the players' moved every room of its machine.

**Cause.** Followers replace such a leader only if its players hedge, which was meant to show that its process has stopped. But a leader that cannot commit answers a player only after 71 to 87 ms, and the player hedges after at most 83.
Two hedges of any roommates then made a series. So the rooms left exactly when their machine's link was full, and their players filled it further.

**Fix.** A leader with colocated players answers after 38 to 55 ms, and a series needs two hedges of one player.

| 30 rooms with Wi-Fi and cellular players, one simulation each | Before | After |
|---|---|---|
| Rooms that move in such a fault | 29 | 11 |
| Longest stall after a crash | 111 ms | 116 ms |
| Downstream bytes of a player, a second | 2,650 | 2,703 |

The rest move because a player's own jitter or loss also causes hedges.

**Wrong guess: the players who return in a reconnect storm.** Two machines had lost 72 and 63% of their rooms at that moment, and 68% of the rooms have such a player. But a room whose players all returned during the fault did not move, so the rule that ignored them was deleted again.

**The false reports that players cannot reach a server.** Colocated players are no evidence for that, but a follower knew that they were colocated only from their machine's replica. A collapsed machine's replicas get replaced, and its hung rooms outlast the others.
That fits 71 reports after the measured time, and is an inference: the run kept no counts. A server with colocated players now takes no evidence from a room that prefers a server without a replica.

**Tests.** `a_link_that_passes_the_players_datagrams_and_no_heartbeat_moves_no_room`, `players_are_on_another_machine_also_after_its_replica_has_been_replaced`.
