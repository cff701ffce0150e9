# Two full servers of three answered `too_few_servers`

**Found by** a model tester of operations. With one of three servers stopped and the others full, each creation got `too_few_servers` after 1.5 s.

**Cause.** Two servers have no copyset, and so no load reports. A full owner that knows only its own load does not speak for the cluster, and the coordinator kept its initial reason.

**Fix.** With under three running servers the owners are the cluster, so their refusals give `at_capacity`.

**Test.** `two_full_servers_of_three_report_their_capacity` failed first.
