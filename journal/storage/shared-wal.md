# One WAL for all threads of a server

**Problem.** A sync costs about 110 µs of CPU in a virtual machine (`socket-path.md`), and each thread paid for its own, 330 times a
second. In a fleet a server of two threads synced over 500 times a second. A record of a 6-byte entry also took 19 bytes, 8 of them
the room id.

| Option | Verdict |
|---|---|
| Keep a file for each thread, and sync them together (on paper) | Each file still needs its own direct write and flush, which is the cost |
| Threads submit on a common clock, and the writer waits for all (on paper) | Adds up to a turn to each commit, and a stalled thread needs a timeout |
| One batch in flight for each thread, as before (on paper) | On a disk with syncs of length D, a record waits for up to 4 D instead of 2 D: its thread's previous batch queues behind another thread's sync |
| **Each thread submits in every turn, and whichever finds the interval over requests the sync** | Built. With one thread the timing is unchanged. The writer only tries each thread's lock, so it waits for none |

## Each change by itself

The shared writer, on real processes: three servers of two threads, 600 rooms, three alternating runs. The machine had three times as
many runnable threads as cores, so the latencies were void and only the counts and the writer's CPU time are shown.

| | Writes a second and server | CPU of the writers, µs a room-frame |
|---|---|---|
| A WAL for each thread | 681, 766, 526 | 8.9, 11.5, 7.1 |
| Shared | 359, 404, 368 | 5.5, 6.4, 5.0 |

Short room ids, simulated on 12 servers of two threads with 500 rooms each: 99 bytes a room-frame before, 56 after. In the frame path
benchmark it was 138 and 43. Both overstate the gain. They measure the first seconds of matches, when the state is so small that the
threshold for writing it again is near, and smaller records stay below it for longer. The exact gain is 6 bytes in each of three
records, less 14 bytes for each thread's batch, which is about 1 a room-frame.

A short id is a 16-bit hash, and means the latest full id with that hash. Slot indices would spare the lookup (70 instructions and 3
cache misses a room-frame), but a record that is written without its slot, such as a tombstone, could then start a snapshot without
defining the id. With the hash, every record other than entries defines it.

## What sharing broke

- **An idle thread pins everything.** A thread wrote its state again only when its own bytes had doubled, so one with a few tombstones would
  keep half an hour of the others' writes. It is now asked to rewrite once the released bytes behind it exceed its own by a segment.
  My first version passed the release sequence along with each batch, so an idle thread could never have reported it.
- **A removed thread has no owner.** Dropping its batches is not safe: a suffix with the boot list and without a tombstone claims that this
  disk never had the room. Its state is kept as one batch, which the writer appends again whenever the thread is overdue.
- **Damage costs more.** One corrupt record now ends the valid prefix of all threads. The fault model counts whole servers anyway.
- **A thread that is stuck for good** releases nothing, so the WAL grew by the others' writes. The server [now exits](../reviews/review-of-cost-changes.md#safety).

## Migration

The threads' logs are copied into the shared one and then deleted, newest segment first. What a crash leaves of them is therefore a prefix,
and batches that the shared log has are skipped, so the step needs no marker. Reading them in place as a prefix of the shared log would need no
free space, but damage in one would leave a gap in the middle of a thread's batches.
