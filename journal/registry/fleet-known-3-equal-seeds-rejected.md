# Equal seeds were rejected as another cluster

**Found by** an earlier review, and shown on real processes by a model tester of fleets.

**Symptom.** While the only seed was down, a server with an empty disk stayed unready, although two peers with the same `--seeds` contacted it.

**Cause and fix.** Each server added its own address to the hashed list, and [no longer does](../operations/ops-zone-restart-splits-cluster.md).

**Test.** `a_server_with_an_empty_disk_rejoins_through_its_peers_while_the_seed_is_down`, on real processes, timed out before the fix.

**Script.** It held in one run with the trigger and in one of the control.
