# Lowering and restoring `threads` refused absent players

**Found by** a model tester of operations. One of three servers restarted with one thread and then with two again, after 20 matches had ended with a player offline. 4 to 10 of those players got `RoomEnded` within their reconnect window.

**Cause.** A regression of [the fix for unarchived rooms](../results/archive-fewer-threads-drop-unarchived-rooms.md). The start replaced a removed thread's ended rooms with *ended* tombstones, which say that nobody needs the room any more.
Once the thread ran again, they refused hellos and made the other replicas retire.

**Fix.** They are now the tombstones of a replica that has merely left. The record in the archive shows which history files may go.

**Test.** `a_thread_that_is_removed_and_restored_refuses_no_player_of_its_ended_rooms` failed first.

**Cost.** A thread that runs again can get such a room's log once more.
