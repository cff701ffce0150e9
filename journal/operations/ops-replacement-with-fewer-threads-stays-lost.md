# A lost server stayed lost after its replacement with fewer threads had drained

**Found by** a model tester of operations, on real processes: 7 of 8 attempts with 8 and then 4 threads. c8de75d does the same.

**Symptom.** The replacement got SIGTERM as soon as it was ready, and exited with 0. Listings and unknown rooms still gave 503.

**Cause.** A node records the handover of a removed thread only in its own table of departures, and it exited before a peer's digest had fetched that.

**Fix.** A node that leaves sends its server's handovers to every running node, before its own.

**Test.** `a_replacement_with_fewer_threads_that_drains_at_once_hands_over_for_all_of_them` failed before. The tester's script holds.
