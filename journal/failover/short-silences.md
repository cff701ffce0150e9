# A server that kept falling silent kept its replicas

**Found** by a tester on real processes: `sick-flapping-server-keeps-replicas`. One server's link held all packets for 400 ms about once a second. After 257 suspicions it had gained replicas, and another server's death then stalled 33 rooms again and again, for up to 490 ms.

**Cause.** Only a silence of 500 ms counted as a failure.

| Option | Verdict |
|---|---|
| A lower threshold | On paper: silences of 150 ms, three times a second, are as bad. But a shared machine has single ones of that length, and three of those would empty it |
| **Add up the short silences, less a tenth of the elapsed time** | Chosen. Each 500 ms of that sum counts as a failure, so the existing rules for a node that keeps failing apply |

The server now has no replica left when the other dies, and the longest stall was 57 ms. A node that is suspected for under a tenth of the time is unaffected.

**That held in one run of two.** The server did not know of its fault, and kept placing new rooms on itself. One of them had the dead server too, and stalled for 430 ms.
A node now keeps the same sum for the silences of most of its peers. Above 1.5 s, it [earns rooms back gradually](congested-player-path.md), as after a full link. The few rooms of that trial can still meet a second fault.

A server with colocated players is still exempt, because the replicas that its own rooms return to would leave too.

**Tests.** `replicas_leave_a_server_that_keeps_falling_silent_before_another_one_dies`, which had a stall of 416 ms, and `a_server_that_keeps_falling_silent_leads_no_new_rooms`.
