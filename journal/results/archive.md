# Rebuilding the archive

**Problem.** [The first archive](replay-copies.md) wrote one file for each room. It encoded and hashed the whole replay on
the event loop, kept it in memory until the write ended, and dropped it when 64 MB were waiting. Retention came from the
file's time. So replays vanished with no fault: when 24 rooms of 8 seats, 120 Hz and 128 bytes ended together after 100 s,
a replay was never served (real processes). File times two hours old deleted every copy at a restart. Copies moved at
6.5 MB/s at most, with several round trips and two syncs for each room.

| Choice | Options (on paper) | Why |
|---|---|---|
| Files | A file for each room; packs with a trailer; **packs with an index file** | An open pack has no trailer, and must be read whole at a start. An index written after the data's sync never names torn data. It costs a second sync for each batch. |
| Verification | The replay's digest before each read; **a checksum for each 32 KiB** | The digest needs the whole file for one chunk of a download. |
| Waiting rooms | A bounded queue of bytes; **a queue of room ids** | The room has the bytes already. It is retired only after the write, so nothing is dropped. |
| Retention | A stored wall-clock time; agreement among peers; **running time** | A step during a restart looks like downtime, and all peers may share a wrong time source. Running time errs only toward keeping. |
| Copies | One exchange for each room; **offers of 96 rooms, chunks of 1 MiB** | Small and large replays, local writes, migration and scrubbing share one path. |
| Rate | Push; **pull, with a window that follows delay** | Six senders converge on one receiver in a scale-in. A window that waits for loss would queue live frames behind copies. |

**Measured, simulated** (400 replays of 75 KB to a wiped node; the file budget is 64 MB/s): 45 MB/s, 29 with 2% loss, 25 at a
round trip of 30 ms, and 7 while the receiver is busy.

**Measured on real processes**, on a machine with other load, one run each:

| Case | Result |
|---|---|
| Three servers each migrate 20,000 released files of 75 KB | Ready after 18.5 s |
| They drain at once to three new servers | 37.7 s for at least 3 GB. All 20,000 replays were served, and a receiver's peak memory was 69 MB. |
| 24 rooms of 8 seats, 120 Hz and 128 bytes end together after 100 s | 295 MB were stored and downloaded in 8.4 s, with no turn of an event loop over 64 ms |
| Four such rooms end after five minutes | 148 MB in 5.6 s, with no turn over 64 ms |
| Each server with those 295 MB is killed and wiped, as soon as the previous one is ready | Ready after 8 to 12 s. Every replay was served unchanged. |

**Wrong guesses.**

- The window grew only when it was full. Answers that arrive in one turn find it partly empty, so it hardly grew: 17 MB/s
  at 30 ms. Growing it when it is half full gave 25.
- A failed read marks a record as damaged. The scrubber's read of the old copy could fail after the new copy was stored,
  and condemned that too. A read now carries the store's revision.
- With I/O off the event loop, large downloads were expected to work. 11 of 24 were cut short while their servers were still
  writing, because one chunk that is unavailable for 3 s ended the response. A later chunk is now awaited for 30 s.

**Not done.** A migrated record does not know its other holders, so in a cluster of over three servers it may get more
than three copies. An acknowledgement rests on the index, and the blocks may not have been read since the last pass of the
scrubber. Copies made while a zone was down do not move back. A pack whose index cannot be read was [never deleted](unreadable-pack-index.md).

**An object store** would be one more holder: `Record::open_stream` yields what to upload, and `Tracker` alone decides
which acknowledgements a drain and a deploy need.
