# The memory of 500 matches

**Problem.** A server that leads 500 three-minute matches took 229 MiB, and the goal is 100. **The goal is not reached.**

## Where it goes

| Part | MiB | Method |
|---|---|---|
| The program's pages and an idle server | 23 | Real processes with 21 rooms |
| A replica's fixed state, 11 KB, for 2,000 replicas | 21 | A heap profile of a simulation with three-player rooms, extrapolated |
| The logs of 1,500 live replicas, at half their length on average, with their indices | 61 | Extrapolated from about 420 bytes a second on real processes |
| The logs of 500 ended rooms, which stay for 60 s | 39 | The same |
| Unused capacity, and free memory that the allocator keeps | 57 | The model below |

So the logs alone fill the budget.

## Options

The model is a small program that grows 2,000 vectors as logs grow, on the real allocator, with time compressed a hundredfold. It
stands in for real servers, because on the busy machine every full-size run stalled until its logs had half their size.

| Resident MiB of the logs after ten minutes; three runs | Content | Resident | Verdict |
|---|---|---|---|
| As it was | 100 | 157–160 | |
| **mimalloc returns free ranges from 64 KiB** | 100 | 129–133 | Chosen |
| It also returns them at once; one run | 100 | 120 | Not chosen: every freed page then costs the event loop a system call |
| glibc's allocator; one run | 100 | 119 | Not chosen: simulations share the program, and use mimalloc's huge pages |
| The chosen row, and ended rooms leave after 2 s | 61 | 83 | Not built: the 60 s are documented, and cover spectators who change servers |
| The chosen row, and logs are flushed from 32 KiB | 46 | 80–81 | Not chosen |
| The same from 16 KiB | 23 | 47–49 | Not chosen, although only this would reach the goal |

mimalloc assumes huge pages where the system offers them, and then returns only aligned ranges of 2 MiB. A server has turned them off
(latency-tail.md), but had not told the allocator. By extrapolation, that server now takes 175 to 200 MiB.

Flushing from 16 KiB would write each replica of an ordinary match about eight times. By calculation that is 130 more syncs a second, or
about 3% of a core, and every replacement and relaunch would read files. A tenth of a GiB costs less than that, and CPU is the scarcer goal.

**Wrong guess:** that growing a log by an eighth instead of a quarter would help. With the chosen setting it changed nothing: capacity
that was never written is mostly not resident.

**Open.** An ended room could read its entries from its replay, which is already on disk. That would save the 47 MiB of the fifth row without
more writes.
