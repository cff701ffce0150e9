# A room is withdrawn before it is discarded

**Found by** reading, in [the work on rooms without tokens](rooms-without-tokens-in-a-sweep.md), and then reproduced on virtual time.

**Cause.** Two parties decided about a room that its creation had given up. Its leader ended it on the creating node's word, and a rebuilt registry could adopt it and answer its key with it. A repeated request so got the tokens of a room that ended a moment later.

**Fix.** Only the registry decides. The leader asks `WithdrawRoom`, which is ordered with the answers to the key. It closes the id and undoes an adoption, unless the key may have been answered with the room, which then stays.
The leader ends the room only after that answer. Until the end is committed, it reports the room to a sweep as withdrawn, because the registry that closed the id may be the one that is being replaced.

Rejected: to let `CloseRoomId` do this. A leader sends that for any room without players that the registry does not know, which during a sweep includes rooms with tokens. Only the creating node knows that it has issued none.

**The cost** is one more entry of the registry for each extra room, which runs until the registry has a leader.

**A crash of the leader.** It first kept the pending discard only in memory. After its restart a rebuilt registry adopted the room and answered the key with it, although the end could still commit.
Any replica whose log has that uncommitted end now reports the room as withdrawn. `a_rebuild_adopts_no_room_whose_leader_has_restarted_before_its_discard_was_committed` failed before that.

**What remains.** If no log has the end, the disks equal those of a registered room. The sweep keeps it as the room of a failed request, which may take effect.

**Test:** `a_repeated_request_gets_no_room_that_a_failed_creation_discards_around_a_rebuild`, which puts the rebuild at ten times around the creation's failure.
