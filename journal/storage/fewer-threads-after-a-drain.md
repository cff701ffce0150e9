# Lowering `threads` was refused after the drain that the error recommends

**Found by** a review of the known bugs.

**Cause.** On three servers a replica has nowhere to move. The drain completes once the two other copies count, and leaves it on the disk, where the next start took it for a possible last copy.

**Fix.** A thread that completes a drain writes its boot id to `drained-N`. If that was its last run, a start without the thread turns its live replicas into tombstones.
Retiring them in the drain was rejected, because an ordinary restart would then copy every log again.

**Test.** `one_of_three_servers_starts_with_fewer_threads_only_after_a_complete_drain`. **Cost.** One small file and its sync for each thread but the first.
