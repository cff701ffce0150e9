# Two leads that break no promise

Both were judged by reading, and neither was run.

**A spectator with a delay of 3 s got frames that were 1.5 s old after a stall.** A model tester of spectators measured that, presumably from the frames' confirmation. A stall delays confirmations, and
the leader then closes the overdue frames at once. `get_visible_length` releases a frame only once the frame 3 s after it is committed, so the spectator stays 3 s of play behind the players.
`spectator_sees_the_stable_prefix_less_its_delay` covers that rule. Counting from the confirmation would add each stall to the delay.

**A record can have over three copies,** after a migration from 0.1.0 or a zone's return. A reviewer of the archive noted it. `choose_targets` offers nothing once two other copies count,
so they do not multiply, and each expires with the age of its source. Optional copies have a [budget](../operations/ops-zone-outage-fills-disks.md), and the feed and the listing merge copies.
Deleting one needs agreement, or two holders could each count on the other. That would risk a result to save space for one retention.
