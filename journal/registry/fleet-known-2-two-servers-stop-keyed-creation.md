# Two badly linked servers stopped creation with a key

**Found by** the [diagnosis](../scale/forming-a-large-cluster.md) of a run on 1,000 machines, and on real processes by a model tester of fleets.

**Symptom.** Two of 12 servers, in different zones, lacked their links to 80% of the others. After a start in that state, 93 of 150 keys got 503.

**Cause.** Gossip lists a node as running while any other reaches it, but the directory asked each running node directly. No round of
confirmations ended, and no search was exhaustive.

| Option (on paper) | Verdict |
|---|---|
| Ignore a share of the silent nodes | Two of them can hold a room's only copies |
| List a node as down if most others cannot reach it | It goes on running rooms, and refutes that through the rest |
| Bindings on the owners' disks, so that a key depends on three nodes | A new stored format and a sync in each creation. Not built |
| **Give the directory the same paths as gossip** | Chosen. It changes no rule: a relay is one more way to delay or duplicate a message |

**Fix.** An unanswered request, publication or challenge of a suspect is repeated through up to three other nodes (`relay.rs`). Replies return the same way,
and the relay is remembered for 60 s. A relayed message does not renew an owner's lease for its origin.

**What failed.** An overloaded node is silent too. With 200 slow simulated nodes, 3,541 relayed copies waited at one seed beside 1,407 direct requests.
A relay now limits what it forwards to a node that has not answered. My first limit exempted every node that had used the relay itself, and 5,480 waited; it now exempts only a pair that answers each other.

**Test.** `two_badly_linked_servers_in_different_zones_delay_no_creation_by_a_second`. On real processes, one run of the tester's script made 150 of 150 keyed rooms, in at most 0.19 s.

**Cost.** While a peer is silent, a node sends up to 20 more messages a second, after a burst of 60. A server of c8de75d neither relays nor answers through a relay.
