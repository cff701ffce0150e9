# An ended room that owed frames was not repaired

**Found.** A tester of seats killed an ended room's three servers 31 s apart, in a reconnect window of 600 s. The returning player got neither its last
frames nor a refusal.

**Cause.** Repair and drains looked only at live rooms.

**Fix.** They also move an ended room whose frames may still be needed 25 s after its end, by a player, a download or a delayed spectator. With the default
window nothing moves: any one replica serves an ended room, and a failover would otherwise copy every room that has just ended.

A move could have stranded a player that has no bootstrap address, because the last old server no longer waits in its drain. So the redirects of such a
room last for its whole window.

**Test.** `slow_an_ended_room_that_owes_frames_outlives_its_three_servers`, on real processes. In the script all 4 players get their 80 frames.

**Cost.** A new replica does not know how old the end is, like a restarted one, so the absent player's window starts again there. That token can only read.
Without a bootstrap address, a scale-in waits for one window after such a move, even if the player has returned.
