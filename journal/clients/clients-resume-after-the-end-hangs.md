# A resume from a checkpoint that has the end

**Found by** two model testers, of the clients and of the seats (`seats-resume-after-end-hangs`). The session stayed in `Joining` for ever.

**Cause.** A game that has predicted past the last frame consumes `Ended`, so its checkpoint has that entry. A session whose log has
ended ignores refusals and timeouts, but only a server's message set `is_seated`, without which `advance` does nothing.

**Fix.** A session that starts with an ended log is seated at once, and reports `Ended` without a server.

**Test.** `resume_from_a_checkpoint_with_the_end_reports_the_end` failed before the fix. The fix has no cost.
