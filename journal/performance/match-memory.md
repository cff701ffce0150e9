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

## Second round: ended rooms leave memory

The aim was 120 MiB. **It is missed: a server takes about 150 MiB, where it took about 200.**

**Method.** Real processes on a 32-core AMD EPYC VM: three clusters at once, of three servers with two threads, each with 1,400 live three-minute matches, or 470 a server. Each server had one variant.
The figures are three samples of one run, 20 s apart, up to about 245 s. The host took about a sixth of the CPU time, which may have added queues. The build was from before the huge page pool.

| Variant | Resident MiB, with 19 of the program's file | Entries, MiB | Verdict |
|---|---|---|---|
| As it was | 200, 198, 196 | 78 | |
| **Idle ended rooms flush to history files** | 157, 152, 152 | 47 | Chosen. All further rows have it too |
| Logs grow to exactly mimalloc's size classes | 153, 149, 151 | 47 | Too little |
| That, and free pages return at once | 144, 144, 143 | 48 | A system call on the event loop for each |
| That growth, and a purge delay of 100 ms with fuller pages | 153, 149, 150 | 48 | Nothing |
| Blocks from 2 KiB come from glibc | 144, 145, 145 | 47 | A second allocator for 5% |
| That, and each block from 12 KB is a mapping of its own | 124, 124, 124 | 47 | Every large temporary buffer then costs system calls, and a large server nears the kernel's limit of 65,530 mappings. Its CPU time was not measured |
| That growth, and live logs flush from 32 KiB | 134, 135, 135 | 28 | Below |

The chosen flush needs no new way to read: history files already serve players, spectators and followers. It waits until the room is archived and every player has finished, so a player who returns for the end is still served from memory.
It costs each replica of a match two files and four syncs, and runs only while the file queue is empty. Its effect on the WAL's sync times was not measured. Reading from the replay would need no writes, but a second kind of prefix in the restart, repair and upload paths.

**Live logs** would save 16 MiB more. But then most replicas have a prefix, so by the code each move in a drain or after a death costs about five syncs and a repair, and each restart verifies them all. That was judged worse than 16 MiB.

**The rest.** A heap profile with glibc's allocator, of 1,260 live replicas with 28-byte inputs, had 88 MiB: 50 in logs with their indices and spare capacity, 9 in input buffers, 4 in rooms' slots, 2 each in connections and checksums, and no other part over 1.2.
So at 470 matches about 19 MiB are the program, 7 an idle server, 25 to 30 the replicas' fixed state, 53 the entries with their index, and over 40 spare capacity and free blocks. Extrapolated, 500 matches take 160 MiB and 1,200 take 350.

**Wrong guess:** that glibc's merging of free blocks would remove the waste. It did in the first minute, when all logs grow in step (104 against 132 MiB of anonymous memory), and hardly afterwards. Only storage in whole pages did.

**Next.** A tail in chunks of one size would have that gain without mappings, about 28 MiB. Every reader of the tail assumes that it is contiguous.

## Third round: logs grow in slots

**The aim of 120 MiB is still missed: a server takes 150 MiB, where it took 165 to 181.**

| Option | Verdict |
|---|---|
| The tail in chunks | Not built. A span would end at each chunk, which changes datagrams and appends, and each replica would keep a contiguous buffer of its newest entries besides |
| A large capacity from the start, in mimalloc | Not built. A new room would reuse the resident pages of an ended one |
| **A slot of 320 KiB of address space for each log, whose pages are released when it is freed** | Chosen. No reader changes, and growth copies nothing. It costs one `madvise` for each replica |

The allocator knows a log by its capacity, one byte less than a multiple of 2 KiB, so the tail stays a `Vec<u8>`. The slots reserve 20 GiB of address space. Under `ulimit -v`, `ulimit -d` or strict overcommit that would count, so logs then stay in mimalloc.

**Method.** Real processes on a 32-core AMD EPYC VM: `framelog run` on `bench/scenario.toml` with 1,500 rooms, two threads a server and 205 s, so with real three-minute matches at 60 Hz. Both builds ran at the same time, on 16 CPUs each, once.
1,439 rooms were live at the end, or 480 a server, and every gate held. The ranges are over three servers, from `/proc/PID/smaps` at 185 and 203 s. The second round's lower figures were from a stand-in workload at 4 Hz.

| Resident MiB | Before (`c03717f3`) | With slots (`d442eefb`) |
|---|---|---|
| Mapped files: the program with the lab's commands, and libraries | 23–24 | 25 |
| The huge page pool | 14–16 | 14 |
| Slots | | 59–60 |
| mimalloc and stacks | 127–143 | 50–53 |
| **All** | **165–181** | **148–152** |
| The run's peak | 186 | 161 |

**What stands in the way.** The live entries are about 53 MiB by calculation, so the slots are within 13% of their least. With the files and the pool that leaves 22 MiB for a heap that has 50. By calculation about 10 of those are the logs' indices, and 7 an idle server.
The other 33 were not profiled by owner in this workload, which is the next step. Without a gain there, only flushing live logs reaches the aim.
