# The availability that recovery without witnesses gives up

**Problem.** [Markers](recovery-with-markers.md) replace the players as evidence, but a marker dies with its host's memory, and players did not. Where a right answer and progress conflict, a room now pauses.

The figures are simulated, with the [prototype](recovery-with-markers.md) and not with the final code: matches of 100 that complete, one seed for each cell.

| Case | With witnesses | Now | What ends the pause |
|---|---|---|---|
| Two hosts lose power, and one returns after 2 s | 100, or 79 if 5% of the players are gone | 0 | The third id runs, with any disk |
| Three lose power, and two return | The same | 0 | The same |
| A server dies 5 s after a zone's loss | 100 | 60 | Either server returns |
| A zone is wiped after another's outage of 30 s | 100 | 46 | Nothing: two of the room's disks are empty |
| Two disks are empty beside a voter that still runs | Continued if all players were connected | Lost | A member returns with its disk |
| A room was created while a server was down, that server starts, and another dies before it has joined | Continued with all players | Pauses | The dead id runs |
| Two hosts reboot with old disks | A player had 20 s to stop the short history | 750 ms | |

**Why that is accepted.** Witnesses helped only if the server was back within about 18 s and every player was connected. Few hosts reboot that fast (an estimate), so in practice they covered process restarts.
The marker covers those after any delay, and without players: a restart after 30 s went from 0 to 100 matches. After a power loss of all three with absent players, the pause fell from 21 s to 1 s.

## Rejected ways to get it back

| Option | Why not |
|---|---|
| Trust the disk, by an option or after a timeout | One old disk forks the log (`trust-the-disk.patch`). Starting the lost id with an empty disk gives an operator the same progress safely |
| Let any boot succeed a voter that never ran | Two disks of that node could each form a majority with another voter |
| Trust a running voter beside two empty disks | It may have lagged. Its committed prefix is kept as a partial replay instead |
| Wait 20 s for receipts while a seat has no connection | It brings back the pause of 21 s after every power loss, for a case with two damaged disks |
| Two replicas in a zone after 3 s, not 20 s | The death after a zone's loss goes from 60 to 100, but a wipe after an outage of 15 s from 100 to 54 |
| Five replicas, as 2+2+1 | The only way to survive both, for a third more replicas and a new wire and WAL. Not built |

## The 750 ms are the candidate's

They count from the restart of the node that starts the recovery, not from the last of the three. Players send receipts to every member that they reach, so they have had that long to reach the candidate, and a late third server adds no wait.
