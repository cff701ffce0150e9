# After a recovery from two servers, the API's `frame_count` fell back to the checkpoint

**Found.** A tester with a record of requests got 2,024 after 2,930, until a player's acknowledgement arrived.

**Cause.** The API counts stable frames. A restart resets the stable length, and the leader counted as current as soon as its recovery had committed.

**Fix.** After a recovery from a restart, a leader answers only once that recovery's entry is stable. Its witnesses are connected, or all three servers are.

**Test.** `the_reported_frame_count_does_not_fall_to_the_checkpoint_after_a_recovery_from_two_servers` got 282 after 848 before.

**Cost.** The first answer after such a recovery takes one round trip to a player longer.
