# A heartbeat's echo underflowed

**Found by** `a_drained_zone_that_restarts_without_reaching_the_others_is_not_ready_and_creates_no_room`, which panicked in a build with overflow checks.

**Cause.** A link was opened with a time before that at which its peer was last heard. Why those times were out of order was not traced, nor whether a real server can see that.

**Fix.** The echo's hold time saturates at zero.
