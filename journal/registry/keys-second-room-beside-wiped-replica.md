# A key made a second room if one of its paused room's servers ran with an empty disk

**Found by** a model tester of the [fix for paused rooms](api-stalled-holder-hides-key.md#a-paused-room). c8de75d has it too.

**Symptom.** One of a room's servers dies, and another restarts with an empty disk within 2 s, so the room pauses on the third. Later all lose power, and the third does not return.
On six or seven real servers, 3 to 8 of 100 keys then made a second room, in 5 of 5 runs.

**Cause.** `publish_unrecovered_rooms` looked a replica's node up by its id alone, so the wiped server counted as a second running replica. The key stayed only in the owners' memory.

**Fix.** A replica counts only if its boot id is that of the node's current run. The directory already tested holders that way, and both now use `View::is_running`.

**Test.** `a_paused_room_keeps_its_key_in_a_power_loss_if_one_of_its_servers_runs_with_an_empty_disk` failed before. With the fix, two runs on seven real servers made no second room.

**Cost.** A boot id does not tell an empty disk from an intact one. While a server is missing, a room is therefore also recorded if it still names the earlier run of a server that has kept its disk.
Such a record can [list an expired room](keys-expired-rooms-listed-after-return.md).
