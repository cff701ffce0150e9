# An upgrade skipped replays at the limit of open files

**Found by** a tester of the operator's tools. With 32 threads and systemd's soft limit of 1,024 files, an upgrade in place from
402d2b3 made two servers exit. The third became ready without 495 of its 3,200 replays.

**Cause.** Every thread kept a batch of 64 replay files open. The migration also took any error for a corrupt file, and so did the
reading of a pack's index.

**Fix.** A replay file is open only while one chunk of it is read, so a thread needs three files. Only a wrong checksum, a truncation
or a media error skips a file. Any other error fails the start and names the file. That includes errors in the middle of a stream,
which `Batch::read_chunk` only logs. The soft limit is not raised, because nothing here needs that any longer.

**Test.** `a_start_needs_three_open_files_and_fails_rather_than_skip_a_replay`, with limits of 0 to 3 files.

**Cost.** Two more `open` calls for each migrated replay. An index with wrong permissions now stops the start.
