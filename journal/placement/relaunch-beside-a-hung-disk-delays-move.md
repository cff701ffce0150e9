# Relaunches beside a hung disk delay a move, and a second death pauses the room

**Found by** simulator seed 70000349. `506e2db` fails it at the same time, with the same replica states. It has not been tried on real processes.

**How it showed.** The room runs at 1 Hz on servers 1, 2 and 3. One player has quit, and the other's app relaunches every few seconds.

| Time, s | In the trace |
|---|---|
| 29.8 | The disk of server 2 hangs. Every later launch of the app starts at frame 2 |
| 49.0 | Server 0 begins to replace server 2. The joint entry commits, but no final one follows |
| 59.9 | The leader, server 3, loses power. The outgoing half has one working voter, so the room pauses, and the check fails 5 s later |
| 65.9 | Server 3 returns, and leads for 0.6 s without a commit |
| 66.8 | The disk works again. A recovery asks for witnesses |
| 69 to 86 | The coordinator changes five times, about every 4 s |
| 90.4 | The run ends. All four servers are healthy, and the room has no leader |

**Cause**, from the trace and by reading; no experiment has confirmed it. A relaunched session gets only the stable prefix until its claim is stable (`get_visible_length`). That needs a roommate, all three disks or a release after 20 s.
So the player cannot acknowledge the joint entry, and [the move stays joint](a-move-needs-a-witness.md) beyond the 30 s that a repair may take.
The recovery then lacks the session that its logs would need, and outlasts the 21 s wait. Its changes of coordinator match those that [delay an ended room's result](../recovery/recovery-rival-coordinators-delay-result.md), here in a running match.
Whether the room would recover later was not measured.

**Open.** It was found too late to test a fix, and none was tried.

**Test.** `known_issue_a_room_whose_only_player_relaunches_survives_a_death_30_s_after_a_disk_has_hung` runs the seed. It asserts the pause, not the length of the recovery.
