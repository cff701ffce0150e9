# A server's death within 20 s of a zone's loss paused rooms

**Found by** a review of the known bugs. It was a regression against `402d2b3`.

**Cause.** Rooms [waited 20 s](waiting-for-a-zone.md) with two copies, because a third in one of the remaining zones made that zone's wipe final. Readiness cannot hold back a wipe that is an accident.

**Fix.** The wipe is no longer final. If all three nodes answer, one is a voter that has not restarted and the others have lost their logs, the room recovers by rule 3: every seat testifies.
A room that can do so replaces its lost replica after the usual 3 s.

Rule 3 already allows one current log beside a copy of any age, while the third node may even be running. An empty disk has forgotten no more than such a copy, and a voter that has not restarted is
known to be current, which a restored log is not. The earlier plan of a recovery from one log forked because it took signed reports of some players in place of rule 3's conditions.
A log with the end needs no witness, so it does not recover this way. Nor does a room without a connection start an attempt.

**A failed version** removed the wait altogether. `zone-wipe.toml` then lost one room of 94, in which a player had not joined yet. An unclaimed seat blocks rule 3, and must: the room's entries count as stable
without an acknowledgement. Such rooms, and ended ones, still wait, because a pause is better than a loss.

| Matches lost, simulated | Before | After |
|---|---|---|
| `zone-loss-then-death.toml`, with the death 4, 5 or 15 s after the zone's | 21 each | 0 |
| `zone-wipe.toml`, seeds 1 to 3 | 0 | 0 |
| The same with an outage of 30 s | 33, 28, 37 | 0, 1, 0 |

**Cost.** A zone's outage of 3 to 20 s now moves its replicas away and back. If another zone loses its disks before they are back, a match that used to survive for certain needs all its players connected,
and a third replica that has every frame which they received.

**A regression.** A model tester of the fix crashed one app in each room, stopped a zone for 6 s and wiped another. 11 and 14 of 20 matches were lost, and none on `c8de75d`: a claimed seat counted as a witness although its player
was gone. A room now skips the wait only while its leader hears every player. `a_room_with_an_absent_player_survives_a_wipe_after_a_short_zone_outage` has that case.

**Open.** A room with an absent player, or a seat that nobody has joined, still pauses. And a room is lost if a player goes for good after the move, and the doubled zone is wiped before its seat expires.

**Why three voters cannot close both.** A room is on A1, B1 and C1, and zone C is silent. Nothing shows which fault comes next.

1. To go on after B1's death, the room must have moved before it, because A1 alone cannot rule out that B1 and C1 run behind a partition. Two of its three voters are then in one zone, say A1 and A2, and commit without the third.
2. Zone A is wiped, and a player is absent. B1 sees silence and then two empty disks, and the connected players have nothing that it lacks.
3. B1 and those players see the same if zone A was first cut off from them, and sent further frames to the absent player. Going on would give those frames a second input set, so B1 must pause.

C1's log would not help, because it ends before the move. So a room either waits for its zone and pauses after a death, or moves and needs every player after a wipe.

| Further attempt | Result |
|---|---|
| Undo the early repair and this recovery (built) | A wipe after a short outage loses nothing. A death 5 s after a zone's loss again pauses every room on that server, and a wipe after 20 s ends every doubled match. One server's death is likelier than a zone's wipe without a drain, so it was not kept |
| Go on without a player who stays absent for its window (on paper) | Forks in step 3 |
| Go on without that player, and expire its seat at once (on paper) | It gets no second input set, but it and the spectators keep frames that its roommates get with other inputs |
| Let the doubled zone commit only together with the third voter (on paper) | That voter's death then pauses the room, which the early move was to prevent |
| Log that a silent player is no witness, and send it only stable entries until it returns (on paper) | The most promising: only a player who goes just before the wipe would be needed, and rooms with an absent player could move at once. But a replica of `c8de75d` would still send that player its committed entries, so it needs a new wire version, a new entry and a model |
| Five voters (on paper) | Closes both if each remaining zone has two servers. It changes the wire, the WAL and every recovery rule, and needs a third more capacity than the reserve has |

**Tests.** `a_death_soon_after_the_loss_of_a_zone_stalls_no_room` was an expected failure. The model `two_wiped_disks` now requires that such a room settles, and failed before.
`matches_survive_the_wipe_of_a_zone_with_two_of_their_replicas` has the whole system, and `a_move_is_complete_although_all_players_go_offline_15_s_after_the_loss_of_a_zone` the [waits that added up](../failover/waits-that-add-up.md).
Models with two wipes and a move that the third voter has missed (62.9 million states), the same without a player (39.7), a release (3.5) and two partitions (6.0) found no violation.
