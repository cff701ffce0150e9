# After a jump of the leader's clock, a player's new inputs had no effect for as long as the jump

**Found by** seed 16003834 at `df64dcb`: at 1 Hz, none of 11 frames had an input that a player had sampled after its return.

**Wrong guess.** The report read as missed inputs after a return. The return was only a hitch, which made the checker look.

**Cause.** The leader's clock had jumped by 18 s. Until it [moves its schedule](leader-clock-jump.md), its timing reports state a room time that is ahead by the jump. A client that got one
bound its current input to the next 18 frames, and a sent input cannot be taken back. At 60 Hz the input queue limits that to under a second. The seed's trace has the jump; the rest is inferred from the directed test.

**Fix.** A room that is far behind its schedule already gave new connections no timing report. That now holds for any connection without a report in the last 400 ms of the local clock, which after a jump is every one.

**Test.** `jump_of_the_servers_clocks_does_not_make_a_player_sample_inputs_far_ahead` measured 18 s from a sample to its frame before the fix.

**Cost.** A client that returns during a pause corrects its clock only once the room runs.
