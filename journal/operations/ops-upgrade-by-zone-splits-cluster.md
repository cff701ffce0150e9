# An upgrade that began with the seeds' zone split the cluster

**Found by** a model tester of the operator's tools.

**Symptom.** Nine servers of `c8de75d` were upgraded by zone with empty disks, the three seeds first. Those formed their own cluster, and gave 404 for 45 of 45 results.

**Cause.** A server of `c8de75d` adds its own address to its seeds before it hashes them. [The earlier fix](ops-zone-restart-splits-cluster.md) changed only
what new servers send, so the old ones still rejected a new seed.

**Fix.** A rejection has its sender's address and hash. If that is the hash of the local seeds with the sender's server, the node contacts the sender, and
accepts its introduction by the same test. Only the side that opens a link checks, so the old server needs no change. A node that has joined an older
cluster does not apply the test, so two formed clusters do not merge by it.

Putting the old server's hash into each introduction was rejected on paper: a datagram's source shows neither the thread index nor the advertised address.

**Test.** `a_new_seed_contacts_and_accepts_a_server_that_adds_itself_to_the_same_seeds`. The suite has no binary of `c8de75d`, so only the tester's script covers both releases together.

**Cost.** 64 hashes of the seed list for each rejection, on nodes that are in no cluster or have formed theirs.
