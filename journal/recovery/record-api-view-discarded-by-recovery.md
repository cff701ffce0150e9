# The room API reported frames and seats that a recovery discarded

**Found.** A model tester of the API, and another with a record of requests, saw `frame_count` fall and an expired seat become claimed after a
recovery with one old disk.

**Cause.** Only an unstable end was withheld from the API.

**Fix.** `Room::is_current` is false while an entry that changes the view is unstable, and `frame_count` counts stable frames. A second `History` at
the stable length would avoid the 503, but would answer with states older than those that players have seen.

**Test.** `the_room_api_reports_no_frame_or_expiry_that_a_recovery_discards` failed before. The script first asserts that the API reports the
unstable expiry, so the test replaces it. See review-of-recovery-rules.md.

**Cost.** While a server is down and no player acknowledges such an entry, the API reports the earlier state for up to 20 s (closures-wait-with-a-server-down.md).
