# Refused creations were stored in the bucket as matches

**Found** by a tester: of 30 concurrent creations at a namespace's limit, 25 got 429, and 5 to 8 of those had a room in the bucket, with the end reason `discarded`. The feed and the listing were right.

**Cause.** The export skipped only partial replays.

**Fix.** It skips discarded rooms too.

**Test.** `the_room_of_a_failed_creation_is_not_exported` failed before.
