# Rooms with an absent player made servers rewrite their WALs without end

**Found by** a model tester of [stored checksums](../seats/restart-loses-uncompared-checksums.md), as a regression of that fix. With 100 young rooms that each had one dropped player, a thread wrote 6.9 MB/s and not 88 KB/s, also after the rooms had ended.

**Cause.** A WAL is rewritten while it exceeds twice the rooms' state. That measure omitted the attachments, so no rewrite reached it. Only progress reports discarded attachments, and an ended room has none.

**Fix.** Attachments count as state. Each replica's maintenance discards the old ones, and all once the end is stable.

**Test.** `stored_checksums_cause_no_endless_rewrites_of_the_wal_and_are_discarded_at_the_end` fails without the fix.

**Cost.** None.
