# Review of the recovery with markers

A model-labelled review of 28c9ef84, by reading only, by someone who wrote none of it. It found no fork or lost frame with one damaged disk.

**Read:** conditions 1 to 4; the order of sync, marker, acknowledgement and segment deletion; the import of earlier WALs; the loss verdict.
**Not read:** condition 5, the follower and leader paths, the archiving of lost rooms, the tests of secrets, and the rules for freezes. Deleted tests were compared mostly by name.

| Finding | State |
|---|---|
| `Status::covers` accepts an unknown boot before it checks for an outdated disk, so the guarantees' exception for two empty disks probably includes outdated ones | The guarantees say so. Not tested |
| If storing the marker fails, as on a full `tmpfs`, the next start is unverified and forgets an outdated verdict. It matters with two damaged disks | Open |
| The promise check's P30 accepts `unreported` for a completed match of several players. It should require an agreed frame when two correct players ended | Open |
| `check_stuck_rooms` misses rooms that hang as `Unknown` or `Recoverable`, and seeds that restore disks skip the later phases | Open |
| A comment in `seeds.rs` calls three seeds undiagnosed that the journal diagnoses | Open |
| Three deep models were shrunk, and `deep_stale_configuration` had no full run | Open |

No existing scenario changed. The simulator's history invariant and the stall checks became stricter, and the change to a spectator's last wait is sound.
