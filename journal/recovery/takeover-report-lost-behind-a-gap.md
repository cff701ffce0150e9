# A new leader renewed no lease if its first three spans were lost

**Found by** simulator seed 41001214. A model developer traced it.

**Symptom.** A room resumed after a pause of over 19 s. Within 2 s one server died and another restarted. All players were connected, and the room waited for the dead server.

**Cause.** A leader [renews the leases](witness-lease-after-a-long-pause.md) by naming a datagram from before its takeover, and did so in three spans. A client uses that only from a span that extends its log.
In the seed the players had promised a higher epoch, and so had discarded the backlog. The three spans arrived behind that gap. The loss of three datagrams had the same effect.

**Fix.** The leader repeats the report until the player has acknowledged one of its entries, and three more times. The limit of 128 keeps the 16-bit sequence from naming a later datagram.
The meaning of the report is unchanged, so clients need no change.

**Test.** `players_who_lose_the_first_datagrams_of_a_new_leader_are_current_witnesses` failed before.

**A second bug.** A model reviewer of the fix noted that a replica kept its report while it followed another leader. After a later transfer, the sequence could have wrapped and named a recent datagram.
A follower now discards it: `a_replica_that_has_followed_a_leader_since_a_pause_reports_no_takeover_for_that_pause` failed before.

**Cost.** A few bytes in each datagram to a player, for one round trip longer after a pause or an election.

**What remains.** A client can date only its last 64 datagrams and every seventh of 448. After a longer gap it needs 2 s of contact, as the conditions for progress say.
