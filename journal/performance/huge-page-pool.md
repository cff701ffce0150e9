# A pool of huge pages

**Problem.** A server has turned huge pages off, because the first access to one stalled its event loop for up to 17 ms ([the latency tail](latency-tail.md)). Each visit to a
room then begins with several page walks, which are slow in a virtual machine. In a profile, the prefetch of a room's first three lines took longer than that of the next dozen.

| Option | Verdict |
|---|---|
| The whole heap on huge pages | The stalls return |
| A mimalloc arena that a thread populates ahead | The smallest arena has 32 MiB, a quarter of the memory for 500 matches. Not built |
| `MADV_COLLAPSE` from a thread | The range is unmapped while it is copied, which includes the same faults of the host. Not built |
| A pool that is populated at the start, for the server's capacity | An idle server would hold about 13 MiB for each thread. Not built |
| **A pool for small values that are aligned to a cache line, which a thread extends by 2 MiB** | Chosen. Without it, `lab/frame-path` takes 7% longer ([method](dense-path.md#the-changes)) |

The alignment selects the right values with no change to the crates without I/O: rooms, connections and the peers' progress had it already. The index of a log's recent entries and the
input buffer now have it too. An allocation that finds no populated memory goes to mimalloc, so no event loop waits for a page.

**Costs and limits.**

- An idle server has 2 MiB more. The pool never shrinks, and a leader's input buffer has 4 KiB instead of 2.5.
- The kernel's switch for huge pages is one for the process, and is on during each of the thread's faults. If an event loop first touches an empty 2 MiB range of the heap in
  that moment, it gets the old stall. That was not observed.
- On a server with one core, the thread's fault competes with the event loop, once for about every 130 led rooms.
- The logs' tails stay on small pages, because they grow and would fragment the pool. Their prefetches are 3% of user time.

**A mistake.** The first version reserved its GiB as writable memory, which counts toward `ulimit -d` and `-v`. It is now inaccessible until a page is added, and at most a sixteenth of a limit on the address space.
