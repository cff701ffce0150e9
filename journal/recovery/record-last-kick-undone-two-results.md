# A confirmed kick of the last player was undone

**Found.** A model tester with a record of requests saw the kicked player win after a recovery with one old disk.

**Cause.** Entries were stable once all seats were closed, although a shorter log shows a seat as open and its player testifies for it.

**Fix.** That rule is gone.

**Test.** `a_confirmed_kick_of_the_last_player_is_not_undone` failed before, and the model `last_seat_closure` fails with the old rule. The script passes,
with and without `--control`.

**Cost.** With a server down, the kick or early expiry of a last player who is offline takes up to 20 s to become stable. See
closures-wait-with-a-server-down.md.
