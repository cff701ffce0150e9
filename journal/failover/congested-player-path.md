# A server with a congested path to its players kept its rooms

**Found** by a tester on real processes: `sick-congested-client-path-keeps-rooms` and `sick-congested-server-drops-players`. One server's datagrams to players were capped at 15 or 30% of their rate, with a queue of 150 ms.
Its rooms stalled for up to 4.8 s for as long as that lasted, it got new ones, and 24 players with clean links failed with `DownlinkTooSlow`.

**Cause.** A node judged only its peers' links. Each client took the queue for its own downlink, and every datagram that passed kept it from asking a follower.

**Fix, in the server,** so that it helps the games of earlier releases too. Once a second a node counts the led rooms in which most players have a standing queue, or report loss and lack half a second of frames.
If that is most rooms, and at least three, it advertises ill health. If the next second agrees, and at most a third of its peers say the same, it hands its rooms over. The second in between keeps a fault that all players share from moving anything.

**It gets rooms back gradually,** because an empty server has no queue. It gets none for 30 s after its ill health, and then a limit that doubles from one room every 4 s. The same holds after a queue on its links to peers.
The limit only ranks the node last, so no room is refused for it.

**Fix, in the client.** Each 4 s in which its backlog has grown, it changes to the next replica that answers. It still fails after 12 s of growth, but has then tried others. That also covers a path that only one player has.

| One run each | Before | After |
|---|---|---|
| Cap of 15%: longest stall in the first 10 s; in the next 20 s | 3,100 ms; 4,800 ms | 1,500 ms; 54 ms |
| Cap of 30%, large inputs: failed sessions; longest stall | 24; 1,600 ms | 0; 1,200 ms |

**Wrong guess: that lag alone is evidence.** Players whose own downlinks were all dead then moved their rooms, which `players_who_contact_every_replica_do_not_make_leadership_rotate` caught. Such a player reports no loss.

**What remains.** The rooms stall for up to 1.5 s at a time during the 2 to 3 s of the diagnosis. While the fault lasts, the limit reaches the path's capacity about once a minute, and those few rooms move again.

**Tests.** `rooms_leave_a_server_whose_path_to_its_players_is_congested_and_new_ones_avoid_it`, `player_whose_path_from_the_leader_cannot_carry_the_room_changes_to_a_follower`.
