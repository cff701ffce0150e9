# A first join to an ended room got no answer

**Found by** the simulator, in seed 70041578 of 96f8036: "the join at 23.981 s got no answer in 28.094 s".

**Cause.** The player's link was down from its start until 24 s after the room had ended. By then one replica had drained without a successor, which an ended room does not need, and the link between the other two was cut. The player
reached one of them. A replica that has contact with no other refuses no player for its window, because another replica may have seen that player more recently. It applied that rule to this
seat too, which had never been claimed. A second such player, who came before the cut, was refused within 0.2 s.

**Fix.** The committed end shows that no claim can follow, so an unclaimed seat has no window on any replica, and is refused at once.

**Test.** `isolated_replica_of_an_ended_room_refuses_a_player_who_never_joined` stayed in `Joining` before the fix.
