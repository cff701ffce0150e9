# An isolated replica of an ended room refused a timely player

**Found by** a tester of seats. A follower was cut off for 4.5 s while a player returned to the other two and began to download. The follower then sent 15 of 32 players `RoomEnded`.

**Cause.** After the end each replica judges the window alone, from reports that it may have missed. The same judgment let it retire the room, and its tombstone removes the other replicas.

**Fix.** A replica refuses with `RoomEnded`, and counts a player who lacks the end as gone, only once it has heard another replica for 0.5 s. After the last frame that replica also forwards the third one's reports.
Until then the player gets neither a refusal nor frames, and its datagrams do not restart the window.

**Rejected.** Waiting for all replicas, which would refuse nobody after one death. And a client that ignores the refusal while it gets frames, which misses a player who is away again.

**Tests.** `isolated_replica_of_an_ended_room_does_not_refuse_a_player_whom_the_others_have_heard`, `replica_of_an_ended_room_refuses_a_late_player_once_it_hears_another`. The retirement has no test of its own.

**Cost.** A late player who reaches only an isolated replica waits for the heal or its own timeout. That replica keeps an ended room with an unfinished player for up to an hour.
