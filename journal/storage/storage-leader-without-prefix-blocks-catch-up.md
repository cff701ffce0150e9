# A replica without the prefix led, and a relaunched player hung

**Found by** a tester of the storage code. A room's preferred leader rejoined by a checkpoint, could not store the prefix on its low
disk, and got the leadership back. A relaunched player had no frame after 140 s, although both followers had all.

**Cause.** Only the leader serves players, and only from entries that it has stored. Balancing and leader preferences ignored the prefix.

**Fix.** `choose_leader` considers only voters that have acknowledged the prefix. A leader without it hands the room to one that
has it. That covers elections and drains, which must not wait for a prefix, and a leader whose files turn out to be damaged.

**Test.** `a_leader_without_the_prefix_hands_over_to_a_voter_that_has_it`, in the simulator.

**Cost.** One more transfer after such an election. If every voter with the prefix is draining or unhealthy, the player waits for the
leader's fetch.
