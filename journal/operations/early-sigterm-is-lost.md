# A SIGTERM during the start was lost

**Found** by a tester, with a server as process 1 of a container: Linux discards a signal for which that process has no handler. Any other server died of it, without a drain.
The handlers were installed after the options had been read, which includes stretching a passphrase and looking up names. A mask that was inherited from the parent hid the signal for good.

**Fix.** `serve` registers its handlers first, and clears its mask. They queue a signal until the server runs, and it then drains. A signal between the exec and the parsing of the arguments remains the kernel's to handle.

**Cost.** SIGTERM no longer ends a start that hangs on a file or a name lookup. SIGKILL does.

**Test.** `a_sigterm_during_the_reading_of_the_options_drains_a_server_that_inherited_a_blocked_signal` holds the server at a FIFO, so it needs no timing. It failed before the fix.

**That fix was incomplete.** The script that found the bug sends the signal 5 ms after the exec, and still showed it with a build of `d8fc7f4c` that has debug assertions: that build
installed its handlers within 45 ms. The test above cannot see this window, because it holds the server later. A release build was not measured.
We first blamed the machine's load, but the script fails on idle CPUs too.

**Second fix.** The parser builds the whole command line twice, before any handler existed. `main` now blocks all signals first if the command is `serve`, which is one system call, and Linux keeps a blocked signal pending for process 1 too.
The script holds with and without its control, on a build with debug assertions. `a_sigterm_stays_pending_while_the_arguments_of_a_server_are_parsed` holds the parser at a full socket, and failed before.
What remains is the time of the dynamic loader, before any of our code runs.
