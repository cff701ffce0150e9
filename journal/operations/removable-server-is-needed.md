# A server was listed as removable although its replicas fit nowhere

**Found** by a tester, with two servers of four threads and two of one. After the recommended drain, 8 of 38 matches kept two copies for good.

**Cause.** The check counted only the rooms that the others can lead. With three servers left, the smallest needs a replica of every room. The count of admissible rooms had that rule, and the check of a removal did not.

**Fix.** Both use one function for it.

**Test.** `removal_needs_space_for_three_replicas_of_each_room_on_different_servers`.
