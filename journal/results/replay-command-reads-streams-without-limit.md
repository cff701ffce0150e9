# `framelog replay` reads a pipe or a device without a limit

**Found by** a model tester of the archive, by reading.

**Symptom.** Given 3 GiB through a pipe, the command read all of it into memory, which took 11 s. An endless stream would exhaust the memory.

**Cause.** The 2 GiB limit was checked against the file's metadata, where a stream has length 0.

**Fix.** The read itself stops one byte past the limit. `/dev/zero` is refused in 0.2 s. The check of the metadata stays, because it refuses a large file without reading it.

**Test.** `a_stream_is_refused_at_its_first_byte_past_the_limit` tests the new function with a small limit. The command was run once before and after, because a test of it would need 2 GiB.
