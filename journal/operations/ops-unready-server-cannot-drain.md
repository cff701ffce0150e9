# A server that was not yet ready could not drain

**Found by** a tester of the operator's tools: on three servers at 25 new rooms a second, exit status 2 after 25 s.

**Cause.** A draining node that had never been ready took every replica, because a recovery may need it. That included each new room.

**Fix.** It answers polls and vote requests, but takes no replica from a leader.

**Test.** `a_server_that_was_never_ready_drains_while_rooms_are_created`. **Cost.** None.
