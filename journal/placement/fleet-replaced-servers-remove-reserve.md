# Replaced servers removed the reserve

**Found.** A tester of fleets killed two of three servers and replaced them under new ids. The cluster admitted 300 rooms instead of 200.

**Cause.** Failed servers counted toward the admissible capacity for as long as they were listed, which is a day, beside their replacements.

**Fix.** Each node remembers the capacity that the cluster admits. A failure does not lower it, which releases the reserve. A new server raises it only to
what the running servers admit by themselves, which restores the reserve. A drain lowers it.

Pairing each failed server with a later arrival in its zone was rejected on paper. It misses a replacement in a new zone, and one that starts before gossip
has listed the failure.

**Test.** `the_reserve_returns_once_failed_servers_are_replaced_in_any_zone`.

**Cost.** A node that starts during an outage has not seen the larger cluster, and keeps a reserve for the remaining servers.
