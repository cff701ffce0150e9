# Seeds with empty disks formed a second cluster

**Found by** model testers of the operator's tools and of fleets (the latter as `fleet-wiped-seeds-split-cluster`).

**Symptom.** Nine servers had three seeds in one zone. After that zone restarted with empty disks, its servers were ready in a
cluster of their own, gave 404 for live rooms and made second rooms. The rest of the deploy lost 45 of 45 results.

**Cause.** `resolve_seeds_periodically` added the server's own address to the list, so a seed and a server that is no seed hashed
equal `--seeds` differently and rejected each other. The simulator passes its own list and never ran that line. With equal hashes
a race would remain: the seeds settled after 0.3 s, and a running node contacted an absent seed only every 2 s.

**Fix.** The own address is used only if `--seeds` is empty. Three servers without a cluster id wait 2 s before they draw one. While no
seed runs, the nodes of a small cluster together contact the seeds every 50 ms, and each node of a large one still every 2 s.

Rejected on paper: staying unready while another cluster names the server as a seed. A cluster that reuses a dead seed's address
would then never be ready.

**Test.** `seeds_that_restart_together_with_empty_disks_are_ready_only_in_their_cluster`, on real processes, failed before the fix.

**Cost.** A new cluster's first start takes 2 s longer. Joins and restarts do not wait. Wiped seeds that are also cut off from all other
servers still form a cluster, which merges when the partition heals. The harnesses on virtual time run without the delay.

**Script.** It held in one run with the trigger and in one of the control.
