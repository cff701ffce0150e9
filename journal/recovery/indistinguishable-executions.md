# What no rule can close

**Problem.** `docs/reference/guarantees.md` lists cases in which a history can be lost. Each should be closed, unless the servers that must decide see exactly
the same in another execution, in which the guarantees require them to go on. A, B and C are a room's servers, and *n* < *m* are lengths of its log.

| Case | The execution that must go on | The one that loses entries | What the servers see in both |
|---|---|---|---|
| Two damaged disks | Power fails at *n*, and C's disk is replaced. The players never come back | B lags at *n* while A and C reach *m*. A is restored to *n*, and C wiped. The players have *m*, and are offline for over 20 s | Two logs of *n*, an empty disk, and no report in the 20 s for which a seat is owed its frames |
| The same with two old disks | Power fails at *n*, and the players never come back | B lags at *n*; A and C are restored to *n* | Three logs of *n*. This proves nothing for a shorter absence, which is [partly open](recovery-absent-player-loses-frames.md) |
| A false objection (the reverse: a match ends needlessly) | Power fails at *n*, C is wiped, and a player invents a history and poses as a client of an earlier release | The first row's loss, with such a client online | Two logs of *n*, and a hash without a [receipt](receipts.md) that they lack. Safety decides |
| Three former members | All servers lose power at *n*, and most return. D, E and F do not, or never existed | The room moves on to D, E and F. A, B and C get their disks of *n* back, and reach the same servers | Three logs of *n*, and [most of the cluster](recovery-former-members-resume-alone.md). The first word from a current member ends it |
| A session that no log names | Power fails at *n*, and all players testify | The players are cut off at *n*. A second device plays to *m* on three disks and goes offline. All three are restored to *n* within the players' leases | Three logs of *n*, every report, and [no other session](recovery-three-old-disks-outrun-second-device.md). Only a wait of 20 s after every power loss would differ, and [repeated ones](recovery-full-lobby-loses-frames.md) would then end every match |
| One disk restored twice | A and C commit the end, and the players get it and leave. A restarts and B dies. A crash must not erase that result | They commit the end, A is restored to before it, and A and B recover. Then A is restored to after it, and meets only C. The players are offline for over 20 s | Two logs with the end, and [no player for 20 s](recovery-discarded-end-returns.md) |
| A voter that never ran | The room is created while C is down. B is wiped, and C starts with a new disk. Only one copy of the room was lost | C starts, and B and C go on while A is cut off. Both are wiped, and the players are offline for over 20 s | A's log, which names no boot of C, two empty disks, and no report |
| An undated lone log | The room is created while C is down. C starts, runs cut off for 30 minutes and deletes other rooms' tombstones. B is wiped, A restarts, and a player connects | A stops. C starts, finishes the match with B, and deletes the tombstone. B is wiped, A returns, and an app connects with its old token | A's log, which names no boot of C, an empty disk, a disk that has deleted tombstones, and a hello. Only a list of every deleted room would differ. With a known boot that the creator had not heard, a wait for its heartbeat would, but would stop creation beside a sick server |
| A memory snapshot | A is paused at *n*, B has *n*, and C dies | A and C reach *m* while B lags. C dies, and A is restored to its memory at *n* | Two running voters at *n*, and no peer that has heard a later state of A |
| Two clusters with one secret and one list of seeds | A seed loses its disk, and starts again with other new servers | A second cluster is started at a seed's address | Authentic servers at a configured address, with no earlier members |
| A return within one pause | A player leaves, the room pauses, and A loses its disk | The player reaches only A in the pause, and leaves again | B and C, which have not heard the player, and an empty disk. A lost disk that restarted every window would let a deploy extend them all |
| A last frame that was not reported | The last frame is lost, the app is relaunched, and it is owed that frame | The game has it, its report is lost, and the token is used again | The same acknowledgements, and a new session |
| A stolen token or secret | The player relaunches its app, or an operator adds a server | Someone else does so | The same authentic datagrams |

**Connected clients.** One player's [receipt](receipts.md) stops a recovery of a short log, so each row holds only while every player who has the lost entries stays silent.
A failover asks no player: it has 300 ms, and a dropped phone must not delay it. So the memory snapshot's row also holds with a player whose report is slower.

**Why each harmless execution must go on.** Three former members see a power loss with intact disks, and the voters beside a memory snapshot see one crash. A [false witness](recovery-false-witness.md) has no such proof.

**Closed instead:** a result or spectator's end that is discarded, and a superseded session's report, both in stable-prefix.md; two wiped disks beside a
deposed leader, in committed-readmission.md; most of memory-snapshots.md.

## Three seeds

Only 1719293 fails at `402d2b3`. The other two were traced at the commits where they had failed, `30b67a6` and `4763353`.

- **782313: closed.** All three replicas had known for 1.2 s that the end was committed when they restarted, but their disks showed 143 of 145 entries as
  committed, since a commit was written only with the next entry. One server then died, and the others waited for the report of a session that no longer ran.
  A replica now writes its stable length when the end becomes stable, so that room needs no recovery to serve its players
  (`a_relaunched_app_gets_the_end_from_two_restarted_servers`).
- **1719293: the pause is right.** Entry 0 reached all three servers. Within 9 ms one disk was wiped, and another cut short by corruption to before the record of its
  boot. The survivor sees one log and two empty disks. It sees the same if the other two elected a leader while it was paused, played the match and were then wiped.
  Going on from one log would fork in that execution. The generator had exceeded its own limit of one damaged disk.
- **554461: closed.** A player's only hello in 23 s reached a server that the room had left, and the seat expired. That server cannot tell the hello from a replay,
  but the replicas can, so it now forwards the hello to them (replication-review.md).

## The room API

Only what the reachable servers have on their disks and receive is compared.

| Case | The execution that must get the answer | The one in which it is wrong | What the servers see in both |
|---|---|---|---|
| 404 after a partition of over 5 h 25 min | Two servers are destroyed. Nobody ever creates the room | They are cut off at that instant, and create the room hours later | The same silence, and an id that nobody has published. Every room from before the partition has expired. Only never giving 404 again would close it |
| 404 or a second room from three servers with empty disks | They are a new cluster | The rest of their cluster holds the room, out of reach | Three empty disks, and no other server |
| A second room once every server that knew the key is unreachable | Those servers die, and then the key is sent for the first time | They bind the key and are cut off before they tell anyone, or the others restart | The same request, and no trace of its key. A key has no time or server in it |
| A second room after two lost disks | Two servers lose their disks, and then the key is sent for the first time | They bind the key and commit entry 0 alone, and then lose their disks | Two empty disks, and no trace of the key |
| A second room after one lost disk and one unreachable server | C dies, A loses its disk, and then the key is sent for the first time | A and C bind the key while B is down. C stops, and A loses its disk | Silence from C, an empty disk, and no trace of the key |
| A second room on the other side of a long partition | Most servers are destroyed, and the rest, or new ones, must create rooms | The majority runs, and has bound the key | Silence from the majority |

Only the loss of disks, of one server or of one zone must need no operator. In the other rows the API can wait, and now does for
[denials](../registry/unconfirmed-nodes.md) and for [keys](../registry/keys-outlast-long-outages.md).
