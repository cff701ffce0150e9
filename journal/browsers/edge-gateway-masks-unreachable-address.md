# Browser players hid a server that native players could not reach

**Found by** a model tester of clients. Two of six servers had their UDP port blocked and their gateways open. Neither said so, new rooms got replicas on both, and one death then lost matches.

**Cause.** One client that was heard refuted any number that were not, and the gateway relays from a local address. One working address family, or one working provider, hid the others likewise.

**Fix.** Each voter compares the players who play with those that it hears.

- If it hears none of a room's players, that room [moves the replica](../placement/fleet-one-player-marks-servers-unreachable.md), whoever else reaches the node.
- If a third of a node's players, and at least two, are not heard for 5 s, it is `unreachable` for 60 s. It then ranks last, but neither refuses nor sheds rooms, because clients that each reach
  one replica would do that to every node at once.

Separate evidence for the gateway and for UDP was rejected: two hostile players could then mark a busy server on whichever path a game does not use.

**Cost.** A node that is partly reachable gets new rooms again after 60 s, until its next 5 s of evidence. One that has no room of the affected players has no evidence.

**Tests.** `matches_survive_a_death_beside_two_servers_that_only_some_players_reach` failed before. `a_third_of_the_players_mark_a_node_that_others_reach_until_the_trial_delay_has_passed` has the threshold.

The tester's script lost no match in ten runs. On a busy machine the first version marked no server in two of six, probably because a cycle with late inputs reset its count. Late players now count as playing, and such a cycle
takes back only one. Since then both servers were marked in two of four runs, and one in the others, which the script counts as a failure. In the one such case that I inspected, the unmarked server had only browser rooms.

## A server with only browsers' rooms

Take two executions in which no native player sends to the server. In one, a firewall blocks its UDP port for everyone. In the other, players could reach the port, and only the servers cannot, as behind a NAT without
hairpinning. Every server and every connected client receives the same in both, whatever probes the servers send, and a browser cannot send to that port. The second is a healthy deployment, so a report would be wrong there.
The first native players are the evidence: their replica moves after about 7 s, and they play through the other two meanwhile.
