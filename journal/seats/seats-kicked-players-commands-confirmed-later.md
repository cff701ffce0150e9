# A kicked player's commands were confirmed as the next player's

**Found by** a model tester of seats and results. In a waiting room, a kicked player's command reached frame 0 beside its successor's input. At 1 Hz the same happened in a running match.

**Cause.** A command is an entry of its own, and a client gives the next frame all commands before it, whatever kicks lie between.

**Fix.** The frame that takes such commands is still the former player's. The leader marks the seat `Left` in it, as it would without a backfill, and logs the new player's commands only after it.
In each frame a seat's slot and commands are thus of one generation, also for clients of `c8de75d`. A history derives the condition from its entries. One that starts from a checkpoint
estimates it from the command budgets, and errs toward the `Left` frame.

| Rejected | Why |
|---|---|
| Clients drop a seat's commands at its `Kicked` entry | Clients of the previous release in the same room would simulate other frames, and stored replays would change |
| The backfill waits until a frame has taken the commands | A waiting room has no frames |
| The leader logs commands only directly before their frame | A client sends 800 bytes of commands at a time, and its ready signal waits for the rest to be logged |
| A new entry that discards the commands | A new wire version: every cluster would need a full stop, and every game a rebuild |

**Test.** `no_frame_has_a_command_of_a_kicked_player_beside_a_command_or_an_input_of_its_successor` failed before the fix. It replaces the tester's script, and adds a failover.

**Cost.** In that case only, the new player starts one frame later, so its commands from a lobby are in frame 1.
