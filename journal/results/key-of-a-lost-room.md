# The key of a lost room gave 201

**Found** by a tester. A repeated creation returned 201 with tokens for a room that gave 410 to every other request. The manual promised 410.

**Cause.** The registry's binding named the room, and not its status.

**Fix.** The binding says whether the room is lost, in the same linearizable read, and the creation then gives 410 with the room's id. A different body still gives 409.

**Tests.** `a_lost_room_keeps_its_key_and_stays_unlisted_through_a_rebuild_of_the_registry` and `a_room_with_tokens_and_no_player_is_reported_lost_from_any_one_disk_after_a_rebuild`
had asserted the 201 to show that the key keeps its room. They now expect the 410 with that room's id.
`assert_key_is_bound` in the cluster's `handover.rs` accepts that 410 only if an inspection gives it too.

## Other namespaces got the 410

The same tester found that a key of another namespace got 410 instead of 404. The namespace was compared with the room's description, and a lost room has none.
The registry now denies a live or lost room to a request from another namespace. Test: `a_lost_room_is_not_found_in_another_namespace`.
