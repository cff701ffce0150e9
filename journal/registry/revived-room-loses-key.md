# A lost room that ran again lost its key

**Found** by two testers independently. Two servers started on empty volumes and then on the right ones. The room ran again, but its key expired five minutes after the loss, and a retry made a second room beside it.

**Cause.** The loss starts the key's expiry, and the revival did not stop that.

**Fix.** The replica that reports the revival sends the key from entry 0, and the registry binds it again unless another room has it by then. Keeping the key for as long as the room is lost was rejected: a backend that reuses a lobby's id would be refused for good.

My first version passed its test and failed both testers' scripts. Two empty voters cause a sweep, which revives the room by another path. There the report of a room without players lost against the room's own expiring binding.

**Limit.** A room that recovers and ends before any replica has checked its status, which takes 1 to 2 s, keeps the expiry from its loss.

**Tests.** `a_revived_room_regains_its_key_unless_another_room_has_it`, and `a_lost_room_that_a_sweep_reports_with_a_leader_regains_its_key`, which failed before the second version.
