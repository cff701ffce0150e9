# Memory under churn

**Problem.** Memory must be flat over an hour of churn. The one earlier run was overloaded and ended before the retention
time, so growth until then could not be told from a leak.

**Method.** Three real servers on a busy machine, with 100 rooms at 30 Hz whose matches last 6 s. That ends 17 rooms a
second, twice as many as 500 three-minute matches a server, on about two cores. Resident memory was read every 30 s.

| Minute | 2 | 10 | 30 | 40 | 48 | 58 | 72 |
|---|---|---|---|---|---|---|---|
| `2fad00d`, default settings, MiB | 39 | 57 | 67–75 | 75 | 75 | 85 | 87 |
| The code of `8ce8736`, `--retention-s 900`, MiB | 34 | 47 | 58 | 61 | 61 | | |

Nothing grows without bound, so nothing was changed. In the first run the archive's index stops at 60,000 rooms and the
directory at 70,000 records, after the hour of retention. The step at minute 57 is where a hash table of rooms passes
7/8 of 65,536 entries. The last 2 MiB are one huge page, on one of the three servers. That leaves only 14 flat minutes, so
the second run shortened retention: its directory is constant from minute 17, tombstones expire from minute 31, and memory
changes by under 1 MiB after minute 33.

What ended rooms retain is therefore about 46 MiB at this rate, and 23 MiB at the rate of 500 three-minute matches. With the
229 MiB that those matches take, that extrapolates to 255 MiB, against a limit of 512.

Both runs passed the checker, over 71,797 and 48,344 matches. The checker counted 5 and 4 unprovoked failovers, on cores that
compilers kept at a load average of about 70. The first run had six false suspicions in two episodes and two periods in which servers reported themselves unhealthy. The second had no
suspicion, so its four were stalls or handovers, which were not told apart.

## An hour at full load

`bench/run paths --duration-s 4500` at `dd5f996`: three real servers that each lead 500 three-minute matches, on a busy machine. One run.

| Minute | 2 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 74 |
|---|---|---|---|---|---|---|---|---|---|
| The largest server, MiB | 227 | 236 | 245 | 245 | 247 | 248 | 248 | 250 | 253 |

The extrapolation was right: the largest sample was 255 MiB. Memory rises by 8% in the first 30 minutes, and by 3% in the 44 after that.
When the run ended all its matches at once, a server reached 330 MiB.
