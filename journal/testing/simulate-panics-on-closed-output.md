# `framelog simulate | head` panics

**Found by** a developer.

**Symptom.** The command panics with "failed printing to stdout: Broken pipe".

**Cause.** It prints with `println!`, which panics if the write fails.

The panic came before `--report` was written, so the run's result was lost. `run`, `demo`, `cluster`, `play` and `region` printed in the same way.

**Fix.** The whole binary uses the printing macros of `anstream`, which `clap` already depends on. They ignore a closed pipe, so a command runs to its end and keeps its exit status.
Restoring the default action of SIGPIPE would have been shorter, but the same binary is the server, and the report would still have been lost.

**Cost.** `simulate --seeds … | head` no longer stops early.

**Test.** `simulate_saves_its_report_although_its_output_is_closed` closes both outputs.
