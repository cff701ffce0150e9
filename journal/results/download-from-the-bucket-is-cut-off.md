# A replay from the bucket was cut off after 30 s

**Found** by a tester, at 0.8 Mbit/s: status 200, and 7.4 of 9 MB.

**Cause.** The library's default timeout covers a whole request, and the server streams the body at its caller's pace.

**Fix.** The 30 s limit a silence of the store instead.

**Test.** `padded_variables_work_and_a_download_may_take_minutes` advances the clock by 150 s during a download. The tester's script failed before, and now gets all bytes.
