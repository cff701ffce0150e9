# The reconnect window ran through a pause after the last frame

**Found by** simulator seed 13007882, in which a room lost its majority for 24 s between its last frame and its end, and then refused a player with `RoomEnded`.

**Cause.** The window stops in a pause because it counts frames. After the last frame it counts local time.

**Fix.** A new leader of a match that has stopped but not ended adds the time without a leader to each window, and reports the result to the others.

**Test.** `window_stops_in_a_pause_between_the_last_frame_and_the_end` failed before the fix. The seed's run had already changed, so it confirms nothing.
