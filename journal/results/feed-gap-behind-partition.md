# A result expired behind a partition without `has_gap`

**Found by** the author of [the cursor's age](feed-gap-after-restarts.md). Two of seven servers ran and archived a room behind a partition that outlasted the retention, and restarted before it healed.

**Cause.** A page reset the age of the unread results unless three servers had failed. Two suffice to run a room.

**Fix.** The age also keeps counting while two servers are unconfirmed. Their results go on expiring after a gap, so their return is another one. Setting the flag on every page
until then was tried first, and would have made it useless for hours after two servers are replaced.

**Test.** `a_result_that_expires_on_unreachable_servers_is_a_gap` failed before the fix.

**Cost.** While two servers are unconfirmed, a reader gets `has_gap` once in each retention, and then once more at the end.
