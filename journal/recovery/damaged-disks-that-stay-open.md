# Damaged disks: what was closed, and what stays open

**Problem.** The fault model lists cases with several damaged disks that fork or shorten a history. Each should be closed if that costs only a rare pause.

Closed: [a voter with an unknown boot](unknown-boot-counts-empty-disk.md), [corrupt WALs, forgotten verdicts and a run on a backup](outdated-verdict-is-forgotten.md), and [disks that were restored file by file](marker-vouches-for-copies.md).
For the others, no server can tell the two executions apart. A, B and C are a room's servers, and *n* < *m* are lengths of its log.

| Case | The execution that must go on | The one that loses frames | What closing it would cost |
|---|---|---|---|
| An undetected old disk and an empty one | Power fails at *n*, and C's disk is replaced | B lags at *n*. A and C reach *m*, and power fails. A is restored to *n*, and C wiped | One empty disk after a power loss loses every match |
| Two undetected old disks | Power fails at *n* | The same, with C restored too | An operator must confirm each power loss |
| Two volume snapshots with their markers | A and B are killed at *n*, and C dies | A and B run on other hosts to *m*, and return to their snapshots of *n* | No two servers ever resume without the third |
| Former servers | All servers lose power at *n*, and most return | The room moves on, and A, B and C get their disks of *n* back | As for two old disks |
| A memory snapshot | A is paused at *n*, and C dies | A and C reach *m*, C dies, and A is restored to its memory at *n* | No failover |

A longer wait for receipts closes none of these, because the players may be gone. It would add its length to every power loss.

## The registry: an old and an empty disk among three rebooted voters

A review called this fixable, because the poll sees the empty disk: `decide_recovery` should sweep whenever one more old disk among the unverified logs could hide a commit. I built that, as one more condition.

| Check | Before | With the rule |
|---|---|---|
| The model of epochs with one old and one empty or outdated disk | Forks | Safe |
| `known_issue_an_old_and_an_empty_disk_of_three_rebooted_voters` | Denies a room | Finds it |
| `one_damaged_disk_at_a_time_loses_no_commit`, 42 seeds | Pass | **13 fail** |
| `forgetting_a_server_ends_the_wait_for_it_and_bars_its_disk` | Passes | **Fails** |

The poll is the same as in the first row above, so the rule also sweeps after a reboot beside *one* empty or forgotten disk. A sweep is more than a pause. It starts from the applied state, sets `has_gap` for every cursor,
adopts rooms that never got tokens, and can contest their keys. That trades a wrong answer with two damaged disks for weaker answers with one, which the guarantees cover. I undid it.

**Left to try then, and [built since](../registry/audits.md).** The rooms' servers have evidence that the poll lacks: a room with a player was registered. After such a poll the group could keep its log and lineage, hold back only keys and denials until every member has checked
its rooms against it, and sweep if one with a player is unknown. That is a new step of the protocol. It would wait for every silent member, and still miss rooms that nobody has joined.
