# One player's routes marked five servers as unreachable

**Found.** A tester of fleets let the only player of an idle cluster reach only its leader. Within 55 s five of six servers declared themselves unreachable.

**Cause.** One silent player was proof, and each replacement of a follower carried that player to the next server.

**Fix.** It takes two players, counted by token, in one room or several. One still fails the trial of a server that is marked already.

**Tests.** `one_silent_player_is_no_evidence_except_in_a_trial`. `a_server_that_players_cannot_reach_says_so_and_gets_no_rooms` expected the diagnosis from
one player, which is this bug as the server sees it. Its rooms now have two players, and its assertions are the same.

**Cost.** A server with one playing client is diagnosed when it gets a second. Two players with the same bad routes still mark an otherwise idle server.
So a one-player room keeps its replica on an unreachable server that has no other player, and the next death can stall it: 471 ms in seed 9002384.
`known_issue_a_lone_player_keeps_a_replica_that_it_cannot_reach` shows it. The leader knows which replicas its players reach, and could move that one without marking its server.
