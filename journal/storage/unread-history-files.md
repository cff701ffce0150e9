# A drain exited on history files that nobody had read back

**Found** by reading, and shown on real processes by a tester: `core-drain-trusts-unread-history-files`.

**Symptom.** The same bytes of a long match's history file were corrupt on two of three servers. The third drained, exited with status 0 and got an empty disk. The match had no replay.

**Cause.** `has_prefix` is set when the files are written, and only a client's read or a restart checked them again. So the leader confirmed the drain on two copies that were gone, and damage could accumulate for the four hours of a match.

**Fix.** `history/scrub.rs` reads a prefix back against the checkpoint's chain hash, and hands damage to the existing repair.

- Each replica does so every 10 minutes, at 4 MB/s for the thread, as the archive does.
- A draining voter that its leader has confirmed asks the other two, and exits once both have finished a pass that began after its first request, and any repair. It still serves that repair.

A drain that moves its replica needs neither: its successor has just verified each run that it fetched.

| Option | Why not |
|---|---|
| Reset the prefix to `Verifying` when a voter drains | Clients get only verified entries, so each deploy would stop catch-ups, for 28 s in the largest room (1.8 GB at 64 MB/s, computed). It also moves leadership, and the leader could not tell a new acknowledgement from an old one. |
| Only the periodic pass | It leaves up to 10 minutes in which status 0 is wrong. |

**Cost.** On three servers, a drain waits until both others have read the history files of its live rooms, at up to 64 MB/s a thread. Ordinary matches have none. The servers' wire has two more messages.

**Limit.** A read can come from the page cache, as the archive's can.

**Tests.** `a_drain_completes_only_after_both_other_voters_have_intact_history_files` and `corrupt_history_files_that_no_client_reads_are_repaired_within_11_minutes` in `crates/node`.
