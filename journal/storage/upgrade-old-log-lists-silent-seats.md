# An old room that was archived from its log listed its seats as silent

**Found by** a reading of the fix for stored results of 402d2b3, which did not cover a room that had ended without a record.

**Cause.** Wire version 1 asked for no final checksums, and its `Ended` entry decodes like one to which nobody reported.

**Fix.** Version 2 puts `Stopped` between a frame and the end, so an end without it is stored as a comparison of version 1.

**Test.** `an_old_room_that_is_archived_from_its_log_has_no_silent_seats` failed before the fix. **Cost.** None.
