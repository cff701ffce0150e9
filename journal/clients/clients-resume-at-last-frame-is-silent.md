# A game that resumed at the last frame was named as silent

**Found by** a model tester of the clients, in 7 of 7 matches. The game answered every 100th `ReportChecksum` and each repeated one, as the manual permits.

**Cause.** The end of the match added one request to the one that confirming the last frame had made. A session that starts after that frame confirms none.

**Fix.** Such a session makes both requests.

**Test.** `session_that_resumes_at_the_last_frame_repeats_the_request_for_its_checksum` failed before the fix, which has no cost.
