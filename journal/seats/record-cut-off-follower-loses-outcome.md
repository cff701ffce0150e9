# Players who reached only a cut-off follower at the last frame lost their outcome

**Found by** a model tester of the core. From 10 frames before the end, the players reached only a follower whose link to the leader was cut. 24 of 24 results
had no outcome and listed every seat as silent.

**Cause.** Such players are served by a transfer to the third replica, and a leader planned no transfer after `Stopped`, because each new leader starts the wait
for the final checksums again.

**Fix.** After `Stopped`, a forwarded contact of a seat whose final checksum is missing starts that transfer. The first such report also starts the 1.5 s
again, once in a term, so that the wait outlasts the transfer's delay of 500 ms. Balancing and drains still plan none. The new leader reaches both others, so the transfer does not repeat.

**Test.** `players_who_reach_only_a_cut_off_follower_at_the_last_frame_are_not_silent` fails without the fix.

**Cost.** While a link between replicas is cut, a connected player who sends no checksum delays the end by about 1.5 s more.

**Two leads of the same tester, judged by reading.**

- A backfill discards the outcome of the seat's former player. That is the rule of [commands-and-seats.md](commands-and-seats.md): a result names seats, so it would otherwise
  credit the new player with a vote of the former. The API reference did not say so, and now does.
- After a stall or a step of the leader's clock, a delayed spectator gets a frame up to 1 s sooner after its confirmation than the delay. The players' games had run through the
  stall, or have sped up after the step, so the spectator is still the whole delay behind them in frames. Nothing was changed.
