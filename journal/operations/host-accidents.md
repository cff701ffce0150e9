# Accidents of the host

**Problem.** Ordinary events on a host stopped a server, and most strike all servers at once, which replication cannot
cover. Ten of the eleven tests in `host_faults.rs` and `disk_faults.rs` failed on real processes before these changes.
The eleventh needs an emulation of failed syncs that the earlier test server lacked.

| Accident | Chosen | Rejected |
|---|---|---|
| Standard error is closed or full | One thread writes, from a queue of 8,192 lines. Further lines are dropped and counted. Panics and the last error line take the same path, or a failed server would never exit. | A nonblocking descriptor: the flag is shared with other processes, and lines would be cut. |
| SIGHUP | Ignored. | A drain: a log rotation would then drain the fleet. |
| The name server is silent | One loop for each seed. | A timeout for each name, which still delays the others. |
| Incomplete HTTP requests | Accepting never waits. Up to 64 evicted connections may finish, and the oldest is aborted. | A header timeout, which misses slow bodies and slow readers. |
| A gateway connection without a token | Only answers that need a token extend its deadline. We had assumed that the server answers nobody else, but version errors and unknown-connection notices go to anyone. | Giving the gateway the keys. |
| The disk fills up | A warning, then no admission, then a reserve for the WAL, which shrinks only by being written. When it is full the batch is written again every 100 ms, into a new segment, so no sync follows a failed one on the same file. | Exiting: a restart frees nothing. A ballast file, which helps only once. |
| The data directory is deleted | The kernel synchronizes a deleted file without an error, so a sync now checks the link count before it reports success. A check each second finds a moved or replaced directory. | The periodic check alone, which would acknowledge a second of frames. |

**Left open.** A start that must create a directory or a quarantine on a full disk still exits with that error.
