# A kicked player's commands are confirmed later

**Found by** a model tester of seats and results. In a waiting room, a kicked player's command reached frame 0 under its successor's seat. This bug is open.

**Cause.** A command is an entry of its own, and a client gives the next frame all commands before it, whatever kicks lie between.

**Options, by reading. None is built.**

| Option | Obstacle |
|---|---|
| Clients drop a seat's commands at its `Kicked` entry | Clients of the previous release in the same room would simulate other frames, and stored replays would change |
| The leader delays a backfill until a frame has taken the commands | It closes the case of a running match, but a waiting room has no frames |
| A new entry that discards a seat's unframed commands | It is right, and leaves old replays alone. Old clients and servers cannot decode it, so it needs a new wire version |

**Test.** `lab/known-issues/seats-kicked-players-commands-confirmed-later` is expected to fail.
