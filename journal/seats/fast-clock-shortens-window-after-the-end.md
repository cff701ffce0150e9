# After the end, a fast clock refused a timely player

**Found by** the author of [the fix for a leader's fast clock](record-fast-clock-expires-seat.md). With a clock that was 10% fast, a player got `RoomEnded` after 19.4 s.

**Cause.** Room time stops at the last frame, and each replica counts the rest of a window on its own clock. Only a leader compared its clock with the others', and only while it closed frames.

**Fix.** From the last frame on, every replica makes that comparison once a second, and extends its open windows by the excess.

**Wrong guess.** A case with the end 200 ms into the absence still failed. The test had not counted the 1.5 s for which that request waits for the absent player's checksum.

**Tests.** `fast_clock_does_not_shorten_the_window_after_the_end` and `fast_clock_of_a_follower_does_not_shorten_the_window_after_the_end` fail without the fix. They also require the refusal at 21 s.

**Cost.** About 150 bytes for each replica of an ended room.
