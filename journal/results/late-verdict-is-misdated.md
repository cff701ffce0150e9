# A verdict after the last frame was dated at that frame

**Found by** a model tester: `verdict_recorded` was 7.1 s early.

**Cause.** The leader logged no time once the match had its last frame. That also misdated a claim in the wait for the verdict.

**Fix.** Only the final entry, which is no event, goes without a time.

**Cost.** A delayed viewer gets the last segment a delay after the verdict, and not a delay after the last frame.

**Test.** `verdict_after_the_last_frame_has_its_time` failed before.
