# Where a leader preference lives

**Problem.** A matchmaker knows where a room's players are, and placement did not. The region test needs the same thing, to run
players on their leader's machine. An earlier experiment put a server id into the idempotency hash. That placed rooms, but after a
failover they stayed away, and it kept rebalancing off only by tripling the capacity.

## Storage

| Option | Verdict |
|---|---|
| The first leader's memory | Not built: the successor of a dead leader is the one that needs it |
| The directory | Not built: every new leader would ask the owners, for every room |
| The room's settings | Not built: they are in every token and in stored results |
| Entry 0, behind a flag bit of the group count | Chosen. Logs without a preference are byte for byte the same. Players can read it. |

It is left out of the key's binding and of stored results, so their formats stay, and a retry with another preference gets the
same room, not a 409: a matchmaker may well compute another zone on its second attempt.

An unknown zone or server is no error. That lets a typo pass, but a cluster forgets servers that are long dead, and an error would then
turn a lost zone into refused matches. Only a malformed preference is refused.

## Creation and return

The directory owners know the load of their own copysets only, so the preferred node chooses its followers itself, and may refuse.
Their suggestions are the fallback. After one preferred node has been silent, the others are skipped.

Leadership leaves a preferred node above the admission share, and returns up to 90% of it, so the two rules cannot alternate. A server
that was down for over 3 s has lost its replicas. The leader then moves one back, which the preferred node grants only if it could lead the
room: otherwise a popular server would fill up with followers. If the leader is itself in that zone, it first hands over to a follower.

On six real servers of one overloaded host, the two fault targets led 22 and 21 rooms at the end, of a mean of 20, and the others 75 to 79, of 80.
That run also showed a defect. Three servers became unhealthy for 5 to 10 s, shed their rooms and got them back, so that there were 500 transfers for 360 rooms in 40 s. A
server that is sick only under load would repeat that for good. `slow-servers.md` has the hold-down that damps it.
