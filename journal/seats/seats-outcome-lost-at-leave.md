# An outcome lost at `leave`

**Found by** a model tester of seats and results. Games that called `submit_outcome` and `leave` 67 ms after a snapshot digest ended with no outcome.

**Cause.** The outbox waits a round trip between two messages with actions, so the departure overtook the outcome, and the log takes no outcome
of a seat that has left. Reading the code showed a second path: after the last frame, `leave` closed the session without sending anything.

**Fix.** Every message of a leaving session carries its outcome. After the last frame, `leave` keeps the session open until the log has that outcome or the end.

**Tests.** `outcome_survives_a_leave_directly_after_another_action` and `outcome_survives_a_leave_after_the_last_frame` failed before the fix.

**Cost.** After the last frame, `is_closed` comes a round trip later for a game with an outcome that is not yet logged.
