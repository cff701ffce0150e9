# One player completes a duel alone

**Found by** a model tester of seats and results. While the opponent's seat was open but unclaimed, one outcome ended the match, unanimously.

**Cause.** The majority and the tally counted only claimed seats.

**Fix.** Both count every seat that is not closed. An unclaimed seat expires after the reconnect window, so no match hangs.

**Test.** `lone_player_cannot_complete_a_duel_while_the_other_seat_is_open` failed before the fix.

**Cost.** A match that is decided without a player who never came ends when that seat expires, unless the backend kicks it. `outcome.silent_seats`
includes such a seat until the end.
