# A drain counted a corrupt copy

**Found by** a reader of the archive's code, and shown by a tester of the archive. One bit flipped in three replays of one server, between
two scans. The two other servers drained, exited with 0 and returned with empty disks. No intact copy was left.

**Cause.** A server acknowledged an offer from its index in memory. The same mistake had three more forms, each confirmed by a test:

- After a restart it acknowledged records that it had never read, so `/readyz` succeeded with a pack that was shorter than its index,
  as in a backup of a running server.
- Its own offers made the other holders count those unread copies.
- The scan skipped the index files. A corrupt entry, or a deleted index, lost its records at the next start.

**Fix.** The store notes when this run wrote each record or last read it back with its index entry. An offer waits until its records are
verified. A drain's offer carries the drain's duration, and needs a verification within it, so the receiver keeps no state for a drain.
A record whose replay is intact and whose index entry is not is written again from the local pack.

**Rejected.** Verifying only if one server stays still counts two unread copies. Marking a record with a corrupt index entry as damaged
would stop serving an intact replay that may be the only one.

**A failed attempt.** With verified acknowledgements alone the readiness test still failed, because of the second form. Ignoring all offers
as evidence then slowed a restoration from over 45 to 42 MB/s, since the second holder learned of each copy a pass later. An offer now says
whether its sender has verified it.

**Tests.** `crates/archive/tests/archive/verification.rs`.

**Cost.** A drain makes two peers read each of its records, and a restarted server reads its archive before it is ready. Both run at 64 MB/s
for each thread at most. The new fields trail their messages, so a server of `c8de75d` still takes part, and acknowledges unread as before.
A read may come from the page cache.
