# A heartbeat's echo underflowed

**Found by** `a_drained_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room`, which panicked in a build with overflow checks.

**First response.** The echo's hold time saturates at zero. That hid the cause, which was taken for a stale time inside the node.

**Cause.** The simulator ran the node's clock backwards, from 1.39 s to 0.11 s. The test drains servers outside the fault plan, and starts them again. The plan also restarts a server one second
after an exit that it has not planned. That second start gave the running nodes a new clock and a new WAL writer. An assertion in `Node::begin_call` showed it.

A real server cannot see this: its event loop passes successive readings of one monotonic clock. Seeds and scenarios start servers only through the plan.

**Fix.** The simulator ignores the start of a running server.

**Test.** Every simulated turn now asserts that the node's clock has not run backwards. Without the fix that fails the test above, and no other.
