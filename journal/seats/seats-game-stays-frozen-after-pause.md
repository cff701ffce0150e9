# A game stays frozen after a pause

**Found by** model testers of seats and of the clients. With a long prediction window, a game showed no new frame for up to 7 s after the room had resumed, and lost its presses.

**Cause.** A game samples and predicts a whole window in a pause. The leader closes queued frames at once only while every returned seat has one, and at most 64. It then moves the
schedule, and the game's clock waited until that schedule reached the frames that it had already sampled.

**Fix.** A clock that is over 300 ms ahead runs at half speed, where it stepped back and waited. The rest of the lead goes by the usual slewing.

**Rejected.** A larger buffer on the leader does not help with unequal windows, unless it marks the roommate's frames as missed. Sampling the frames again would send two inputs for
one frame, and the press latch and the input compression both rely on there being one.

**Test.** `game_that_predicted_far_into_a_pause_goes_on_with_the_room` failed before the fix.

**A second cause.** The script still failed in about one run of ten, with freezes of 0.6 to 1.3 s. That was first put down to a busy machine, wrongly: confirmations flowed throughout.
If frames arrived before the new schedule, the window reopened under the old one, and the game ran ahead of its sampled inputs. The new schedule then repeated those ticks, and the game waited for them.
A game now simulates no frame whose tick has sampled no input. `game_does_not_freeze_if_frames_precede_the_schedule_after_a_pause` fails without that.

**Cost.** The game runs in slow motion for twice as long as it was frozen, with deep rollbacks. Roommates see its inputs late for that time.

A second report of this bug is `clients-frozen-after-pause-ends`.
