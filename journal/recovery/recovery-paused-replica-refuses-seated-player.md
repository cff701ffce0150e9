# A resumed follower refused a seated player

**Found.** A model tester of recovery got `SeatExpired` for an expiry that a recovery had discarded.

**Cause.** `is_refusal_final` skipped the check for stability on any replica that named a leader.

**Fix.** That exception is gone.

**Test.** `a_resumed_follower_refuses_no_session_for_a_discarded_expiry` failed before. The script first asserts that the API reports the
unstable expiry, so the test replaces it. See review-of-recovery-rules.md.

**Cost.** A refusal waits for the third copy or a roommate's acknowledgement, or else 20 s.
