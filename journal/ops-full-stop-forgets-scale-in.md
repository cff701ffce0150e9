# A power loss right after a scale-in forgets the handover

**Found by** a model tester of operations. **Open.**

**Symptom.** One of four servers drained with status 0, and the other three were killed at once. After their restart, listings and unknown rooms gave 503, in 6 of 8 runs.

**Cause.** A node exits without an acknowledgement of its handover, and its peers store that up to 250 ms later.

**Not attempted,** for lack of time. The exit would have to wait until a peer has synced its `members` file. The answer is safe, and ends after 75 minutes or when the server is started and drained again.

**Test.** `known_issue_a_power_loss_right_after_a_scale_in_keeps_the_handover`.
