# The majority denied rooms that drained or new servers had created

**Found by** a model tester of the [agreed voters](fleet-sole-voter-splits-cluster.md). A model developer found the second case in a test of every role of three servers.

**Symptom.** Five servers drained in turn, and the first four started again without the last. They created a room without a key, and the last server's side gave 404 for it.
A drained or new server beside one that was cut off did the same, and the 404 came after 75 minutes.

**Cause.** A minority creates rooms because the majority awaits its servers. But the majority awaits no server that has handed over or that it has never heard of, and a single one only for 75 minutes, since that runs no match alone.
The check at the start counted the servers of the `members` file, drained or not.

**Fix.** A node without a majority of the voters creates a room only beside two voters that have answered with their listed disks. One that has drained brings the list that says so, or has another disk.

| Rejected, on paper | Why |
|---|---|
| One such voter | It leaves the 404 after 75 minutes |
| Counting a voter with an empty disk | It may have drained on the other side |
| Keeping such a node unready | The documented restart of the remaining servers after a full stop would not end |

**Tests.** All three of `denials/minorities.rs` failed before. On real processes, the room got 404 before, and its creation gets 503 now. A deploy and an upgrade from c8de75d refused none of 1,125 creations.

**Cost.** After the loss of two of three servers, replacements with new ids create no rooms. Nor do two of three of which one was wiped without a drain. Both used to create rooms without a key for 30 minutes.
In a cluster of over 31 servers, a minority with fewer than two voters creates none either.

A model tester reported both refusals, and that `/readyz` succeeds meanwhile. They stay: the wiped server looks like one that has drained beside the absent voter and new servers, which then deny its rooms.
