# A crashed server was listed as drained

**Found** by a tester: a server that had once lowered `threads` crashed, and all others listed it as `drained`, which tells the operator to destroy its disk. `doctor` found no problem.

**Cause.** One thread that had handed over was enough, and a removed thread counts as such for good. The other readers of that flag concern one node, or already ask for all.

**Fix.** All of the server's threads must have handed over.

**Test.** `a_server_that_crashes_after_a_restart_with_fewer_threads_is_not_listed_as_drained` failed before, and the tester's script holds.
