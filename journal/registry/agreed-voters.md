# The directory's voters change only by agreement

**Problem.** Each node dropped a failed voter by its own timer, and counted every server that it heard. So two sides could each be a majority of their own list, or neither was.
Testers showed [seven ways](api-long-partition-splits-keys.md) to a second room and four to a lasting refusal. Each rule that closed one opened another.

| Option (on paper, except the first and last) | Verdict |
|---|---|
| More timers | Built and undone: a zone's loss and one reboot refused all keys |
| Never drop a failed voter | A replacement under a new id and one more death would stop three servers for good |
| Agree on the list of all servers | Several messages and 14 bytes of heap for each member, and a change at each join |
| A version in every confirmation and search reply | A change would restart the rounds between all pairs |
| **Agree on at most 31 servers, which each node asks once** | Chosen. A list fits one message |

## The rules

1. A change is a joint consensus without a log. A majority stores a promise; a majority of both lists stores both; then the new list stands alone. Every node adopts the latest that it hears of.
2. A voter counts in a search, a round or a binding only after it has answered this node, since either of them was last listed as down or the node's lease ended. The answer brings any later list.
3. A list names each voter's disk. Another disk has no vote until it has caught up and a majority has listed it. All voters together are a majority with any disks, which is how an operator ends the loss of most servers.

Suppose a side has a majority of list *L*, and a later list stands alone. Then a majority of *L* stored the change, one of them is on this side with its disk, and it has told the others.
That fails only if a voter has forgotten the change unnoticed, as below.

The choice of voters affects only availability:

- A failed voter stays for 60 s, so that a short outage of one zone and then of another leaves a majority. Any other change drops it at once, so a drain or a replacement never leaves a tie with dead servers.
- A drained server stays as the third voter, or for 10 minutes as the third zone, and may return with any disk.

**Tests.** `key_outages/random_sides.rs` failed in 3 of its 40 seeds before, and in none of 600 after. The directed tests in `key_outages/` and `lost_keys.rs` failed first too. None of 2,000 new simulator seeds failed.

**Cost.** A `voters` file for each node. Up to 31 requests at a node's start, and one message to each node for each change. A drain and a new server's readiness wait for their change.
After the loss of a majority, new ids no longer end the refusal after 5 h 25 min. One of three servers that loses its disk without a drain, while another is down, stops new keys until that one's id runs.
Until three servers and all candidates run this release, the timers decide as in `c8de75d`.

## What no rule can close

| The execution that must go on | The one that differs only out of reach | Result |
|---|---|---|
| All of A, B and C lose power, and C does not return | A and C bind a key while B is down. C stops, and A gets its disk from before that | A second room. Likewise, an old disk can hide a change of the voters from a side that it moves to |
| B drains for a deploy, C dies, and B returns with an empty disk | B first starts beside C, binds a key, and is wiped again | A second room |
| Most voters are destroyed, and an operator starts their ids with empty disks | They first made new servers the voters, behind a partition | A second room. Without this rule nothing could end the refusal |
| Of the zones aa, bb and c, b is scaled in and c crashes. Zone a must go on | Zone a is cut off, and b was only being deployed | So b and c must refuse keys if zone a dies while b has drained. That holds whenever a, without one other server, is all that is left |
