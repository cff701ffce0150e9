# A room that was never admitted blocks a drain

**Found by** simulator seed 63001976, one of 36,000. It fails at `506e2db` and at `607d2a8`.

**Symptom.** A drain has not completed after 30 s, and names a room without a leader.

**Cause.** A creation started a room whose third voter had been scaled in 28 s earlier, and whose second dropped large datagrams. Entry 0 reached two replicas, but its commit was never recorded. The creator then restarted.
A recovery from two servers needs every seat as a witness, and this room has no players. By the documented rules it stays until it is given up after 15 minutes. Why the placement named the removed server was not traced.

**Not fixed.** `known_issue_a_creation_that_a_restart_interrupts_beside_a_removed_server_does_not_block_a_drain` drops the follower's acknowledgement of entry 0 and restarts the creator,
whose drain has then not ended after 120 s. Without the restart it completes. In that test the room names the removed server because only two servers run.
