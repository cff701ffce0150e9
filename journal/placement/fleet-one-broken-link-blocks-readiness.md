# One broken link kept a restarted server unready

**Found by** a tester of large clusters, with one link of 36 cut and no room.

**Cause.** Readiness needed a direct answer from every running node, and indirect probes keep an unreachable one listed. A node that withheld its confirmation said nothing.

**Fix.** Once a second the request also goes through a node that has confirmed, and asks for a reply with the cause. Skipping a silent node after a timeout was rejected: it may hold
the last copy. The probe is a trailing field, which `c8de75d` ignores, and only its sender gets the new reply.

**Test.** `a_server_without_one_of_its_links_becomes_ready` failed before the fix.

**Cost.** At most 16 more requests a second from a node that is not ready.
