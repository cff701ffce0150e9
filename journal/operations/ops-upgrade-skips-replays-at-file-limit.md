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

## The servers that did not become ready

The tester also saw upgraded servers stay unready for 120 s. With the files fixed, that happened in 2 of 2 runs, and the control took
127 s for the whole upgrade. The machine was oversubscribed about five times, and all files were migrated.

**Cause.** After a full restart each of 96 nodes asked 64 others for a confirmation every 50 ms, and each answer takes a pass over the
node's rooms and records. A profile had about 40% of the CPU there. The overloaded nodes suspected each other, which cleared the
confirmations that they had, so the requests never stopped.

**Fix.** After its first 40 rounds a node sends at most 160 requests a second, not 1,280. In one run on an equally loaded machine, the
upgrade then took 39 s, including the requests for all results. That build had other changes to readiness too.

**Test.** `a_node_that_stays_unready_sends_at_most_160_requests_a_second` checks only the rate. The overload needs real processes.

**Cost.** A node that waits for more than eight others asks each less often: every 0.4 s with 64 of them, and every 6 s with 1,000.
