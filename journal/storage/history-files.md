# History files: a bounded tail, and a replacement that votes before it has the prefix

## The problem

A replica kept its whole log in memory, rewrote all of it to the WAL to free segments, and sent all of it to a
replacement before that could vote. The largest legal room adds 123 KB a second, or 1.8 GB in four hours.

Catch-up sent 16 KiB and then waited for the follower's sync. With 15 ms syncs that allows about 1 MB/s at best. In
`large-history.toml` (22 MB) and `large-history-late.toml` (222 MB), a second server died 30 s after the first, the
replacement was not yet a voter, and the room never resumed: 402d2b3 stalls until the run gives up, 60 s later
(simulated).

## Options

| Option | Verdict |
|---|---|
| A larger catch-up window | Not built. 1.8 GB in the 27 s that are left needs 66 MB/s through the WAL that live frames share, for one room. Memory would still grow. |
| One immutable file for each flush | Not built. The largest room has 14,000 of them, a lookup needs their list, and two 15 ms syncs for each make a repair last 7 minutes. |
| One file of checksummed blocks, with their offsets in memory | Not built. The index grows with the match, and replicas that flush at different times get different blocks. |
| **The log's bytes in one file and its sparse index in another** | Chosen. The log already kept a chain hash and an offset at every 16th entry. On disk that index gives a lookup in one read, and the chain hash is the checksum. It costs a second sync for each flush. |

The prefix is fetched **backward**. Forward, nothing is verified until the last byte meets the checkpoint's hash, and the
entries that a returning player needs come last. Backward, each run is verified at once, the state is one cursor, and it
need not be stored: after a restart or a failed read the same procedure runs over the local files, and asks a peer only
for what is damaged.

## Results

Each part has its own effect. The checkpoint removes the stall, and flushing bounds memory and the WAL.

| Longest stall, ms | First death | Second death |
|---|---|---|
| `large-history`, 402d2b3, simulated | 102 | never resumes |
| `large-history`, simulated | 111 | 100 |
| `large-history`, real processes on a busy machine | 96 | 110 |
| `large-history-late`, 402d2b3, simulated | 105 | never resumes |
| `large-history-late`, simulated | 113 | 105 |
| `large-history-late`, real processes on a busy machine | 99 | 114 |
| The same with the deaths after 14,000 s (1.7 GB), simulated | 111 | 103 |

The prefix of `large-history-late` followed in 29 s, or 7.6 MB/s (simulated). One room has one run in flight, so this is
a third of the budget. Overlapping the reads, the transfer and the writes was not tried.

| Largest heap of a server in `long-match.toml`, simulated | 10 s | 40 s | 5 min | 60 min |
|---|---|---|---|---|
| Without flushing | 2,415 KB | 6,691 KB | | |
| With it | 773 KB | 774 KB | 774 KB | 780 KB |

Four rooms of 8 seats, 120 Hz and 128 bytes that end together after 5 minutes, on real processes, one run of each side by
side on a busy machine. The gain is shared with the archive, which writes replays off the event loop from these files.

| | 402d2b3 | Now |
|---|---|---|
| Turns over 32 ms, on three servers | 62 | 0 |
| Turns over 128 ms | 19 | 0 |
| Unprovoked failovers | 7 | 0 |
| Largest resident memory | 464 MiB | 45 MiB |

Two real one-hour runs of `long-match.toml` grew by 9.3% (an early build, peak 26.3 MiB) and by 1.2% (`5460b65`, peak 31.5 MiB)
from minute 5 on. The difference was not investigated.

Planted bugs: a flush without a sync fails 4 of the first 300 seeds with small thresholds, and a read that ignores the
chain hash fails 13 of the first 1,000 and a unit test.

## What failed

With the flush threshold at 0, every room of a seed has history files. Three of the first 6,000 such seeds failed.

- **Intact disks lost a prefix (1 seed).** My first rule promoted a learner early whenever the outgoing voter was
  suspected. Several voters were replaced within seconds, each deleted its files, and the first 208 entries were gone.
  Now a voter that stays must have acknowledged a complete prefix, and only the leader may conclude that nobody has one:
  a learner asks the members of an obsolete configuration. The price: if every holder is dead for good, the last one is
  never replaced, and the match goes on with two voters.
- **A stuck acknowledgement ended a match (2 seeds).** Such a client reported its true hash under an old length, and
  the server searched the whole log for that hash ([objections](../recovery/objections-to-a-short-log.md)). I guessed that searching
  the tail would do. It does not: the client's send window closes, so its true length soon lies in the prefix. A report
  now carries the length of its hash, and the search is gone.

## Limits

- A follower that takes a checkpoint discards its old tail, and has a gap until it has fetched it. If the last holder of
  those entries loses its disk in that time, the match goes on, but its replay and catch-up from before the gap are lost.
  A follower within eight tails of the leader therefore gets ordinary appends.
- Files are verified at a start and when they are read. Nothing scrubs them in between.
