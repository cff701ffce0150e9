# The limits that a server reads from its host

**Problem.** A disk without free inodes looked empty, because the server read only free bytes. So each limit that it reads was checked against the forms in which Linux offers it.

| Limit | Forms | Finding |
|---|---|---|
| Memory | The machine's; cgroup 2 `memory.max` and `memory.high`; cgroup 1; each of those in an ancestor, at another mount point, or in a container without a cgroup namespace; `RLIMIT_AS` and `RLIMIT_DATA` | **Only the first two were read.** Under cgroup 1 a server sized itself for the whole machine. All are read now, with `procfs-core` for the parsing |
| CPUs | Affinity, CPU sets, quotas of both cgroup versions | The standard library reads all. A quota under one core counts as one, and the measured load then stops admission |
| Open files | Soft and hard | **Only the gateway and AF_XDP raised the soft limit.** Below 1,024, idle API connections could take every descriptor |
| File size | Soft and hard | **Not read.** SIGXFSZ killed the server at its first large write |
| Disk | Bytes, inodes, the root reserve, a file system without inodes or without a size, user quotas | **A file system without a size counted as full.** A user quota shows in no `statvfs`, so only its error does, which counts as a full disk |
| Socket buffers, backlog | The sysctls, and the options that override them | The game ports, the API and the gateway share one function |

Raising a soft limit to the hard one was the first idea. The limit on files can be 2³⁰, and the operator may have chosen the soft one, so it rises only to what is needed.

The cgroup tests use directories that imitate the mounts. No real limit was set in a control group.

## Do the tests fail without the fixes?

Many tests of these limits, and of drains, signals, secrets and requests, were written after their fixes. So 20 fixes were removed together in one build, at the place where each is called, and the audit log in a second build. 24 tests were run.

All but one failed. The test of a file system without a size only created a room, which worked before the fix too: a reserve of a tenth of 0 bytes is always free. What had failed was the write of a replay. The test now waits for that file, and fails without the fix.

Two fixes had tests of a helper function only, which pass when nothing calls the helper: free inodes and the TCP backlog. Each now has a test of a real server, which was among the 24.
