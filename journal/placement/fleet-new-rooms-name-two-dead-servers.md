# New rooms named two dead servers

**Found by** a model developer, in a test of [a replacement in another zone](../registry/fleet-fourth-voter-drop-stops-keys.md) that got only 12 of 16 keys.

**Symptom.** Of the zones aa, b and c, b and c fail. Zone a created no room for up to 20 s.

**Cause.** A room that has two members in one zone exchanges one for a node of [a zone that may soon return](waiting-for-a-zone.md). It did so although its third member was down.

**Fix.** It does not if that member is down or suspected.

**Test.** `two_servers_of_one_zone_create_rooms_just_after_the_loss_of_both_other_zones` created 0 of 20 rooms before.
