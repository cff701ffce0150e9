# A drain after another server's restart took every new room

**Found** by `deep_random_operations_of_the_manual`, seed 5301. In a restart of all three servers, the last had not exited after 60 s. Its two threads reported live rooms in turn.

**Cause.** A draining node [takes a new room if the leader suspects one of its members](draining-node-ignores-its-room.md), and compared only node ids. For a minute after a restart,
leaders also suspect the earlier boots that their ended rooms name. So the node took every new room, and could exit only at an instant in which all were confirmed on every thread.

**Fix.** The suspect must be the boot that the room names.

**Test.** `a_draining_server_takes_no_new_room_after_another_has_restarted` in the simulator.
