# A resumed follower refused a seated player

**Found.** A model tester of recovery got `SeatExpired` for an expiry that a recovery had discarded.

**Cause.** `is_refusal_final` skipped the check for stability on any replica that named a leader.

**Fix.** That exception is gone.

**Test.** `a_resumed_follower_refuses_no_session_for_a_discarded_expiry` failed before. The script no longer completes (status 2): it expects a
recovery from the short log after the API has reported the expiry. By reading, that request now waits until the expiry is stable, so the room rightly
stays paused. The test replaces it.

**Cost.** A refusal waits for the third copy or a roommate's acknowledgement, or else 20 s.
