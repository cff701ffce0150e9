# A result expired behind a partition without `has_gap`

**Found by** the author of [the cursor's age](feed-gap-after-restarts.md). Two of seven servers ran and archived a room behind a partition that outlasted the retention, and restarted before it healed.

**Cause.** A page reset the age of the unread results unless three servers had failed. Two suffice to run a room.

**Fix.** The age also keeps counting while two servers are unconfirmed. A gap no longer resets it while servers are unreachable, since their results go on expiring.

**Test.** `a_result_that_expires_on_unreachable_servers_is_a_gap` failed before the fix.

**Cost.** Once two servers have been down for a whole retention, every page has `has_gap` until one of them returns or is no longer unconfirmed.
