# A finished flag outlives a backfill

**Found by** a model tester of the network edge. A player set `has_finished` in mid-match and was kicked. Its successor relaunched at the end, and was refused.

**Cause.** `Presence::finished_seats` had no generation, and was never cleared.

**Fix.** Each bit is stored with its generation, and dropped when the committed log has another one. That is checked at the stop and the end, which a
checkpoint cannot skip as it can skip `Reopened`. Before the last frame the flag no longer stops the reports of the seat's contacts.
Ignoring the flag before the stop would be simpler, but a follower can hear a true one before it learns of the commit.

**Test.** `finished_flag_does_not_pass_to_the_next_player_of_a_seat`.

**Cost.** 16 bytes for each replica.
