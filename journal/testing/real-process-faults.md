# Faults on real processes

## Problem

The simulator runs the node's code but not the server's event loop, sockets, threads or WAL files. The same faults must
hit real processes, without root, without a fault control in `framelog serve`, and without leaving anything behind.

## Where faults enter

| Option | Verdict |
|---|---|
| A UDP proxy between servers | Not built. It doubles the kernel's per-packet cost and changes source addresses |
| Network namespaces, `tc` and `dm-flakey` | Not built. They need privileges that a developer's laptop and CI lack |
| Wrappers around the server's socket, storage and clock traits, in a hidden entry point | Chosen. With no fault active, player packets pass through with one lock and one counter per batch |

The cost of the choice: a delayed peer datagram waits in the sender's event loop, which under load turns once a
millisecond, so a 0.5 ms one-way delay becomes up to 1 ms. That errs on the slow side.

## Power loss

SIGKILL is the wrong tool twice. The kernel answers for the dead process with resets, so failure detection is easier
than in reality, and the page cache survives, so a missing `fdatasync` goes unseen.

- Silence: SIGSTOP now, SIGKILL at the restart.
- Lost writes: the first idea was to hold writes in the wrapper until the sync. Then a plain `kill` would lose them
  too, and the case of a restarted server that reads unsynchronized data would never occur. So writes go straight
  through, a side file records each segment's synchronized length, and the runner truncates or tears what lies beyond it.

## Cleanup

Destructors do not run after SIGKILL, and a stopped child cannot notice a closed pipe. Children get `PR_SET_PDEATHSIG`.
That signal fires when the forking *thread* ends, which in a test harness is early, so one permanent thread forks
everything. A `sh` process that blocks on a pipe removes the temporary directory. Tests cover SIGINT and SIGKILL with
one server stopped.

## Wrong guesses

- Three tests asserted a pause through a per-fault stall figure that the report does not give for `expect = "pause"`.
  They now assert that inputs waited about as long as the pause for their confirmation.
- A server pinned to one core picks a default capacity of 100 rooms, which is right for a small VM and would refuse most
  of a 500-room scenario. The runner sets the capacity from the scenario's size, as an operator would.
