# Two tests' object stores shared their sockets

**Found** by a full CI run, in which both tests with a real S3 service waited in vain for their exports. The second of them was new, and had passed alone.

**Cause: the tests.** Each has its own network namespace, but `weed` also connects its parts through Unix sockets at fixed paths in `/tmp`, so each instance replaced those of the other.
We first suspected the new rule for the size of a batch of exports. The new test passed alone with the same binary.

**Fix.** A file lock lets one such test run at a time. Their limits begin after it.
