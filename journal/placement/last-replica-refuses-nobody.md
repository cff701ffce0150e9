# After a scale-in, the last replica of an ended room answered no late player

**Found by** a sweep of simulator seeds (11005276): a first join after the end got no answer for 25 s.

**Cause.** A replica [refuses only while it hears another](../seats/seats-isolated-replica-refuses-connected-player.md), which may know of a return. A drain does not move an ordinary ended room, so after two drains none was left to hear.

**Fix.** A replica judges the windows alone once the nodes of all others have completed their drains. Failed or silent ones still make it wait.

**Test.** `the_last_replica_of_an_ended_room_ends_its_reconnect_windows_after_the_others_have_drained` failed before. The seed passes.
