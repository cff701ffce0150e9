# Why a repeated request still made a second room

**Problem.** At `2fad00d`, 13 of 100,000 simulator seeds and one run on six real machines gave two rooms for one
idempotency key. I traced every Paxos message of each seed. The guess had been one rare race. There were five causes. Any change of timing
redraws a seed, so that the 13 pass now proves little; the test below is the evidence.

| Cause | Seeds | Fix |
|---|---|---|
| After many restarts a node knew three servers and took them for the cluster. In 67043, {1, 2, 6} and {3, 4, 5} each searched "everyone" 20 ms apart. | 3743, 43937, 53292, 67043, 76519, 91685 | The member list is on disk. A search is void if any node knows more members than the coordinator. |
| A reply was matched to its call, not to the run that was asked. A restarted owner so voted as an established one. | 46439, 46851, 59694, 84708 | Votes of another run are dropped, and each owner says itself whether it is established. |
| "One server may be silent" and "one disk may be lost" were each allowed, and together they hide both copies of entry 0. | 46439, 46851, 84708 | A node that has not caught up counts as silent, unless no node is. |
| The search asked everyone, but phase 2 needed only two owners, and two coordinators listed different owners. | 79579, 53292, 76519 | After a search, phase 2 must be as exhaustive as the search. Two owners decide alone only if each lists the other. |
| A creation attempt timed out and committed later. After restarts its holders' report was adopted, from a partial search. | 13330, 22562, 53292 | A report is adopted only if an exhaustive search finds no other room, or the room has players. |

The real run left no trace of the key. Its shape reproduces a sixth cause: after 14 s, the two servers of a cut-off zone
had handed over to each other and ran as "three servers with one down". Binding a key now needs a majority.

## Options (on paper)

| Option | Why not |
|---|---|
| Write promises and bindings to disk | Two more syncs on each creation, and an old copy of a disk forgets them all the same. |
| A log entry that marks the winning room | A new entry kind, which running servers cannot replicate during an upgrade. |
| All three owners must agree | A zone loss would send every creation to all nodes. |
| Distrust a restarted node for a fixed 10 s | A rolling restart of three servers would refuse keys throughout. Explicit confirmations take under a second. |
| Never forget a failed server | Two dead servers in different zones would stop creation until an operator acts. |

## A denser test

A simulator seed has a few keys. `random_faults.rs` runs the control plane alone, with about 440 successful repetitions
a seed under crashes, restarts, empty disks, pauses, partitions, one-way links and joins. It fails 17 of its 64 seeds at
`2fad00d`, against 1 in 8,000 for the simulator, and none of 2,000 at `c68d8e5`. It failed 2 of 2,000 seeds of my first fix:

- A node that had been in a minority for 14 s regarded the absent majority as handed over, and ignored two of them just
  after the partition healed. A view without a majority now hands nothing over.
- Two servers joined the smaller side of a partition and made it a majority of its own list. That is also how an operator
  replaces a lost majority, so it stays outside the guarantees, and the test adds no server during a partition.

An existing test caught a needless loss: half of a split cluster refused requests without a key. Those skip all of this.

## On real processes

With the fix, partitions of six and nine servers made no second room in about 4,000 repetitions (113 of 719 keys had one before). One
case remained: all six servers killed and three restarted. After 10 s the three regarded the others as handed over, and
10 of 202 repetitions made a room. Nothing had been handed over, because all holders were down. Three or more servers that
fail together across zones now stay missing for 60 s, by when their rooms' clients have given up. Holding every failed
server that long would refuse a quarter of the keys of six servers after any two crashes (computed).

The same runs gave 404 for live rooms, from owners that had only just inherited the shard. An owner now calls its answer
complete only if it has caught up and did not get the shard from a node that has just left.

The next run had one second room in 200, at the moment that the first of the three returned: the other two were no longer
a mass failure, and their 10 s had long passed. The 10 s now start when the mass failure ends.
