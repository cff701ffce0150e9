# A listing omitted most rooms while others expired

**Found by** a model tester of operations. As 200 rooms expired together, listings lacked up to 252 of 300 younger rooms and said `is_complete: true`.

**Cause.** A regression of [the fix for expired rooms](../results/api-expired-room-archived-again.md). A node took one more room than the batch holds, and only then dropped the expired ones. One dropped room made `has_more` false.

**Fix.** It filters first. The feed scans by sequence and has no such fault.

**Test.** `a_listing_has_every_retained_room_while_others_expire` fails without the fix. A first version ended its rooms one at a time, and passed: a node removes 16 expired rooms in each tick.
