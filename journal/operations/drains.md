# A drain ends with acknowledgements

**Problem.** With 600 results on nine idle servers, SIGTERM to servers 0 to 5 made all six exit with status 0 after 0.1 s.
147 replays were no longer served (real processes). Each server judged by its member list, in which the other holders
were still staying.

**A wrong guess: any six servers show it.** With servers 0, 1 and 2 or 0, 3 and 6 staying, the old drain took 3 s and lost
nothing. A first version of the test used such a set, and passed on the old code.

| Option (on paper) | Why not |
|---|---|
| Wait longer for gossip | No duration is enough under loss, and every deploy pays it. |
| A lock, so that one server drains at a time | It needs a majority, which a scale-in removes. |
| Count the acknowledgements of the past | Three holders that drain together all have them. |
| **Count only acknowledgements of offers made after the drain began** | Chosen. A draining server gives none, so whoever acknowledges begins its own drain later, and must then hand the record on. |

A rolling restart costs one offer and one answer for 96 records, and no copying.

- **Order.** While live rooms move, a node sends one batch at a time. Records with no other copy come before second copies.
  Simulated, with 3,000 replays of 20 KB and six of nine servers leaving, all were safe after 290 ms of an 810 ms drain.
- **The timeout counts from the last progress.** A fixed 20 s would have cut a healthy drain of 38 s short. Moves, copies
  and acknowledged directory records are progress, and so is a wait for clients, which ends by itself.
- **No server stays.** When the whole cluster is stopped, nothing can be handed over. Status 0 would say that the disks may
  be discarded, so each server exits with status 2 after a second, and names what is only on its disk.

**Measured on real processes**, on a machine with other load, one run each. Six of nine servers leave. All exited with status 0,
and every replay was served afterwards.

| Results | Staying servers | Duration |
|---|---|---|
| 600 | 6, 7, 8; 0, 1, 2; 0, 3, 6 | 0.4 s each |
| 40,000, without frames | 0, 1, 2 | 11.9 s |
| 40,000, without frames | 0, 3, 6 | 23.4 s |

The last two are far slower than their bytes explain, and were not profiled.

## Players who know only the old servers

**Problem.** A player was absent for 19 s while all three replicas of its room drained. They exited with status 0, and the player
returned to silence (real processes, default options).

| Option (on paper) | Why not |
|---|---|
| Require a bootstrap address | The default must be right. |
| Stay while any seat is absent | A busy server always has one, so every rolling restart would take 20 s for each server. |
| Stay until each seat has acknowledged a new replica list | A removed replica hears no acknowledgements, so the new leader would have to report them. It misses spectators and tokens that are still unused. |
| **Stay while a replica set of the last 21 s has fewer than two addresses that stay** | Chosen. It needs no message. A drain of one server or zone does not wait, unless that held two of a room's replicas. |

One address was the first guess. In seed 2374507 two replicas drained and the third died 120 ms after the moves, before a player on a
lossy link had the new list. The price is that a scale-in that takes two replicas of a room lasts 21 s, even if every player has followed. A token that is
first used after that still needs a bootstrap address.

## Rooms without a leader

A drain waited for the rooms in which the node had a vote. That was wrong in both directions. A restarted node has no vote, so it
reported a complete drain while a paused match needed its log; reading the code found that. And the leftover of an interrupted
creation blocked a drain for 15 minutes (seed 2107712). Now a log without a leader blocks the drain if it has a committed entry or a client has asked for it, and otherwise for
the 5 s in which a possible recovery succeeds. Asking only for a client was a wrong guess: seed 2420876 lost a room's last log with status 0.
The 5 s were a wrong guess too: see [lone logs](../recovery/lone-logs.md).

## An expiry that counted as a move

In seed 5200423 a scale-in took over 30 s. The first replica of an ended room to expire makes the others retire, through the same
role as a move does, and each such removal started the 21 s of redirects again. With rooms ending all the time, a drain that waits for
redirects could so last for the rooms' minute plus those 21 s. The removal of an archived room now starts no wait, and keeps no history files.
