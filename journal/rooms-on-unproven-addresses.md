# Rooms on three servers that players cannot reach

**Found.** By reading, when the [detection](unreachable-servers.md) was built. It needs a room that runs, so three new servers behind one wrong firewall
rule are not detected by the rooms that they share, and attract them because they are empty.

**Fix.** Load reports say whether a node has heard a client since its start, in a trailing field that `c8de75d` ignores. A copyset of three that have not
ranks below every other with capacity and as many zones. One reachable replica keeps a room running, and gives the other two their evidence.

**Test.** `no_room_is_placed_only_on_new_servers_that_no_player_has_reached`, on the control plane. A first test of the whole system passed without the fix, and was dropped.

**Still open.** The room is lost if none of the three nodes that suggest its placement has such a copyset, or if three servers become unreachable together
after players have reached them. Refusing unproven servers would keep a new cluster from ever getting its first room.
`known_issue_no_room_is_placed_only_on_unreached_servers_while_the_others_are_full` and `known_issue_a_room_moves_off_three_servers_that_players_cannot_reach` show both.
