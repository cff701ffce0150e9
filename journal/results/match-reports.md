# Match reports

**Problem.** A result had no times and no players, and nothing said why a player lagged. The figures must survive failovers, and cost the frame path next to nothing.

| Where the figures are kept | Consequence |
|---|---|
| In the leader's memory, written at the end | A failover loses them, and that is when support needs them |
| In every frame | Bytes on the frame path, and shipped games cannot decode them |
| A second replicated stream | A second protocol for catch-up, checkpoints and recovery |
| **Internal entries of the room's log, every 5 s** | Chosen. Games already skip those, and checkpoints, copies and replays carry them. |

Missed inputs, joins and drops were already in the log, so a replica derives them when it applies an entry. Only the times, the leader changes, the pauses and the samples of the links are new.
The players' ids are a suffix of entry 0's settings, which games of 96f8036 skip. Snapshots omit the ids and the report, because those games produce snapshots too.
A room with its report no longer fits one datagram, so the control plane's messages are now fragmented.

## Cost

Measured with `framelog-frame-path --rooms-per-server 30 --duration-s 5`, in one run each. The default of 1 s would miss the samples. The machine was busy, so these are callgrind's instructions and not times.

| Per room-frame | 351d8058 | 1b7bc84c | Change |
|---|---|---|---|
| Instructions | 35,626 | 36,365 | +2.1% |
| Payload bytes, with the WAL | 331.4 | 332.3 | +0.3% |
| Of those, to players | 108.5 | 109.2 | +0.6% |
| Sends and syncs | 7.134 | 7.127 | |

Of the 739 instructions, 453 are in the stage for peer input and 204 in the timers. They were not traced further.

## What tests have found

- After a restart of all servers the pause was dated too late, because the restored commit looked new. A pause is now evaluated only when the count of committed frames changes, and adjacent pauses are merged.
- The histograms' last bucket was labelled with the largest float instead of `+Inf`, so Prometheus computed no quantile. Only the dashboard's test with a real Prometheus showed that.
