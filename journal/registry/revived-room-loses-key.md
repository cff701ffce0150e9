# A lost room that ran again lost its key

**Found** by two testers independently. Two servers started on empty volumes and then on the right ones. The room ran again, but its key expired five minutes after the loss, and a retry made a second room beside it.

**Cause.** The loss starts the key's expiry, and the revival did not stop that.

**Fix.** The replica that reports the revival sends the key from entry 0, and the registry binds it again unless another room has it by then. Keeping the key for as long as the room is lost was rejected: a backend that reuses a lobby's id would be refused for good.

**Limit.** A room that recovers and ends before any replica has checked its status, which takes 1 to 2 s, keeps the expiry from its loss.

**Test.** `a_revived_room_regains_its_key_unless_another_room_has_it`.
