# Idempotency keys without a database

**Problem.** A matchmaker retries on any server, concurrently, and across a crash, and must get one room. No id may
start two logs.

| Option (on paper) | Why not |
|---|---|
| Room id = hash of the key | Two servers with different member lists start two logs under one id. |
| One owner remembers the key | Its crash is exactly when the matchmaker retries. |
| Agree on an id and members, then create | If the chosen leader dies, nobody can tell whether the log exists, so the key is stuck. |
| **Paxos among three owners, creating the room between the phases** | Chosen. Only committed rooms are proposed. A race costs an unused room, which has no tokens and is ended. |

Owners keep the binding in memory. Replicas publish it at ballot 0, which any real proposal outranks. That one rule
restores bindings after restarts and lets a retry adopt the room of a coordinator that crashed. The room id shares its
top 16 bits with the key's hash, so one publication serves both lookups. The first phase also carries each owner's
placement suggestion, which gives three choices for no extra round trip.

## What failed

- **A quorum of the owners is not enough when nodes disagree on who they are.** The simulator made a second room in 0.1%
  of seeds, one of them without any fault: two copies of a request arrived while seven servers were still finding each
  other. A coordinator now waits until its member list has been still for 350 ms, once after its start. For 10 s after a
  node joins, the owners that it displaced are asked too and can veto. A test triples a cluster under retries.
- **That wait first refused requests.** A restarted owner answered "too few servers" in its first half second, which
  failed 7 of 120 requests in one seed. It now holds them.
- **SWIM alone declared healthy nodes down** after a 2 s isolation with 5% loss. The isolated node's suspicions used up
  their retransmissions while nobody could hear them, so they were never refuted. A node now tells its suspects directly.
- **`foca` needs an order between two runs of a node,** usually a timestamp. A node here starts at generation 0, hears of
  its old record through the digest exchange, and outbids it.

- **An owner that knows nothing proves nothing.** I first accepted a second room when two owners failed together, as the
  price of keeping bindings in memory. The promise check on real processes objected: 503 is a valid answer and a second
  room is not. It reproduced one by killing a server in each zone, and another by restarting all servers after the room's
  end. A barrier after each membership change (everyone confirms that it has republished) costs N² messages. Instead, a
  coordinator without two established owners asks every node to search its replicas. That costs N messages, only for
  10 s and only in the affected shards. Afterwards 0 of 2,650 checks failed.
- **A follower's committed state is true but not current.** After 150 ms without the leader I let a follower answer, and a
  freshly restarted one reported an ended room as running.

**Left open** (narrowed in [second-rooms.md](second-rooms.md)). If every node that knew a key stays away for over 10 s, a retry makes a second room. Closing that would stop
all creation for as long as any two servers in different zones are down.

**Directory traffic.** Refreshing every record every 20 s would cost 5,000 datagrams a second per node at an hour of
replay retention (computed). Publications are acknowledged instead, and repeated only when a shard's owners change.

**The search raced too.** One simulator seed still made a second room: two freshly restarted coordinators listed
different owners, and both searched before either created. The search is now a Paxos promise on every node, and every
searched node can veto the second phase. Seeds 0 to 2,499 then passed with no excuse in the checker.
