# Rooms on three servers that players cannot reach

**Found.** By reading, when the [detection](unreachable-servers.md) was built. It needs a room that runs, so three new servers behind one wrong firewall
rule are not detected by the rooms that they share, and attract them because they are empty.

**Fix.** Load reports say whether a node has heard a client since its start, in a trailing field that `c8de75d` ignores. A copyset of three that have not
ranks below every other with capacity and as many zones. One reachable replica keeps a room running, and gives the other two their evidence.

**Test.** `no_room_is_placed_only_on_new_servers_that_no_player_has_reached`, on the control plane. A first test of the whole system passed without the fix, and was dropped.

## When the ranking is not enough

The room was still lost if the reached servers were full or in no suggested copyset, or if three servers became unreachable together.

**At creation,** a reached node now takes the place of one of three unreached ones, unless that costs a zone. If all reached nodes in view are full, the request gets 503. A new
cluster has none, and is not affected. The price: after a start, rooms that nobody joins can be refused early if players have reached only a few nodes.

**Later,** a client can only try the addresses that it knows. Without a `bootstrap-address`, the fourth address of a creation's tokens is therefore a server outside the room, and no longer
a second port of one inside it. That server already forwarded hellos to the replicas. If they keep arriving for 1.5 s while no player plays or is heard, the leader moves a replica to the forwarder, which is
known to be reachable. The other two then get their evidence as usual. A match stalls for 4.0 s (simulated).

| Option | Result |
|---|---|
| Move a replica whenever all players are silent | Not built: every regional outage would move rooms, to servers that the players may not reach either |
| The first leader chooses the fourth address, by its peers' loads | Two tests failed: a retry that only another holder could answer gave different tokens. Each holder now makes the same choice by rendezvous hash |

A room makes one such move in 60 s, which also bounds what replayed hellos can cause. Each join now costs a search at the fourth server, as it already did with several threads or a `bootstrap-address`.

**Tests.** `no_room_is_placed_only_on_unreached_servers_while_the_others_are_full` and `a_match_goes_on_after_its_three_servers_have_become_unreachable_for_players` failed before. The second replaces
an expected failure whose only reachable servers were added after its tokens were issued. No move could have helped there: its clients knew none of those addresses.
