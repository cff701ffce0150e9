# One player's routes marked five servers as unreachable

**Found.** A tester of fleets let the only player of an idle cluster reach only its leader. Within 55 s five of six servers declared themselves unreachable.

**Cause.** One silent player was proof, and each replacement of a follower carried that player to the next server.

**Fix.** It takes two players, counted by token, in one room or several. One still fails the trial of a server that is marked already.

**Tests.** `one_silent_player_is_no_evidence_except_in_a_trial`. `a_server_that_players_cannot_reach_says_so_and_gets_no_rooms` expected the diagnosis from
one player, which is this bug as the server sees it. Its rooms now have two players, and its assertions are the same.

**Cost.** A server with one playing client is diagnosed when it gets a second. Two players with the same bad routes still mark an otherwise idle server.

## The lone player's replica

A one-player room then kept its replica on an unreachable server that had no other player, and the next death stalled it: 471 ms in seed 9002384.

Such a follower now tells the other two voters, and the leader moves that one replica as it would off an unreachable server. Nothing is marked. For 60 s after the last report, or until
that node restarts, zone repair does not move the replica back. In that time the room also ignores other followers' reports, so a player who reaches only one server causes one move and no tour.
`c8de75d` discards the rest of a datagram with the report, which is sent once a second.

`a_replica_that_its_only_player_cannot_reach_moves_away_and_does_not_return` failed before. `a_player_that_reaches_only_one_server_causes_one_move` holds the limit.
