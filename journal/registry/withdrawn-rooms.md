# A room is withdrawn before it is discarded

**Found by** reading, in [the work on rooms without tokens](rooms-without-tokens-in-a-sweep.md), and then reproduced on virtual time.

**Cause.** Two parties decided about a room that its creation had given up. Its leader ended it on the creating node's word, and a rebuilt registry could adopt it and answer its key with it. A repeated request so got the tokens of a room that ended a moment later.

**Fix.** Only the registry decides. The leader asks `WithdrawRoom`, which is ordered with the answers to the key. It closes the id and undoes an adoption, unless the key may have been answered with the room, which then stays.
The leader ends the room only after that answer. Until the end is committed, it reports the room to a sweep as withdrawn, because the registry that closed the id may be the one that is being replaced.

Rejected: to let `CloseRoomId` do this. A leader sends that for any room without players that the registry does not know, which during a sweep includes rooms with tokens. Only the creating node knows that it has issued none.

**The cost** is one more entry of the registry for each extra room, which runs until the registry has a leader.

**What remains.** The leader keeps the pending discard in memory. If it crashes before the end commits, and the registry is rebuilt too, the sweep adopts the room as one of a failed request, which may take effect.

**Test:** `a_repeated_request_gets_no_room_that_a_failed_creation_discards_around_a_rebuild`, which puts the rebuild at ten times around the creation's failure.
