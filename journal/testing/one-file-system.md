# Power loss below one file-system trait

**Problem.** With the WAL's `sync` replaced by nothing, the power-loss scenario still passed. The test server wrapped
the WAL's storage trait and noted a length whenever that `sync` returned, and the simulator replaced the storage
altogether. No other file lost anything, and no name ever did.

| Option | Verdict |
|---|---|
| A fault wrapper for each kind of file | Rejected: each sits above the code that can forget a sync. |
| FUSE, or a logging block device | Not built: it needs privileges that a test run may lack, and gives the simulator nothing. |
| One trait whose methods are single system calls | Chosen. All ordering of writes, syncs and renames is above it. |

The simulator uses an implementation in memory. A real test server writes to the real disk, and records how to undo each
write, creation, rename and removal until the matching sync. That record is in files, because unsynced data must survive
a kill and not a later power loss. A test runs 1,000 random operations with power losses and failed syncs against both
and compares the files.

The first version was append-only. A replica that starts from a checkpoint writes its prefix last, so positional writes
were added, and both models keep the overwritten bytes.

Three planted bugs (no sync of a segment, of its directory, or of a new directory's parent) each fail
`scenarios/repeated-power-loss.toml` in `run` and in `simulate`. Without the segment's sync, real processes lost 20 of 20
matches.

The real implementation is still below the injection. Its test synchronizes a FIFO, which the kernel rejects with
`EINVAL`, so a method that omits the system call returns success and fails the test.
