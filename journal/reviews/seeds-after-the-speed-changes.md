# New simulator seeds after the speed changes

**Question.** The dense path, the new pacing, the colocated failovers and the registry's sweeps changed together. Do untried seeds show a loss or a wrong answer?

**Method.** `framelog simulate --seeds`, release builds, from seed 91000000 on. Runs with invariants turn the dense path off, so these seeds do not cover it.

| Failures | `2b161c60`, 4,000 seeds | `2d06a125`, 8,000 seeds |
|---|---|---|
| A fork, a lost frame, a seat or a stall | 0 | 0 |
| A slow or failed request beside a server with a small MTU | 4 | 6: 91000685, 91001600, 91001718, 91004147, 91006999, 91007396 |
| The feed calls a room lost | 0 | 2: 91002444, 91002784 |
| A request gets `room_lost` | 1: 91002994 | 0 |
| A press is repeated in frame 0 or 1 | 1: 91003967 | 1: 91006685 |
| A server is not ready within 30 s | 0 | 1: 91002358 |

Any change of timing gives a seed another course, so a seed that passes on the later build is not thereby fixed. For the same reason none is a test.

**The two lost rooms never had tokens.** In each trace the room's entry 0 was not known to be committed on any replica, so its creation never registered it. Damaged disks then caused a sweep, which adopted the room from a
replica, and the room's other disks were wiped or restored. The search found no log that could continue, and the feed reported the id as lost, with `has_gap`.

Seed 91002994 has the same cause, with a worse effect. The sweep also bound the key of such a room, two of whose disks were wiped. The repeated creation got tokens for it, and its players never got a frame.
Both are [now fixed](../registry/rooms-without-tokens-in-a-sweep.md).

A sweep could skip a replica that does not know of a commit. I did not do that: a follower that has acknowledged entry 0 of a real room looks the same, and a real loss would then go unreported.
A commit after the registration would tell the two apart, for a third commit in each creation.

The other failures were not traced.
