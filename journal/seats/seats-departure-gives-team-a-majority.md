# A departure gave one team a majority

**Found by** a review of the match features, by reading. Reproduced in a two-against-two match that one player had left: the other team's false snapshot reached a spectator, and its outcome ended the match against the remaining player.

**Cause.** Both rules counted a majority of the open tokens, and a departure lowers that number.

**Fix.** A snapshot needs more than half of all tokens. The end needs the outcomes of all open tokens, or of more than half of both the open ones and all. An outcome from before a departure counts toward all, unless its seat was kicked.

**Not changed.** More than half of a room's players can still agree on a false state or outcome, and the loser of a duel can withhold its outcome. The servers never run the game, so they cannot tell who is right. The result names the seats that agreed, differed and were silent.

**Tests.** `departure_does_not_make_the_false_snapshot_of_half_the_players_trusted` and `departure_does_not_let_half_of_the_tokens_complete_a_match_against_a_remaining_player` failed before the fix.

**Cost.** Once half of the tokens are closed, spectators and backfilled players start from frame 0, and one silent player delays the end until its seat expires or the backend ends the room.
