# `framelog simulate | head` panics

**Found by** a developer.

**Symptom.** The command panics with "failed printing to stdout: Broken pipe".

**Cause.** It prints with `println!`, which panics if the write fails.

**Not fixed.** The test is `known_issue_simulate_does_not_panic_on_a_closed_output`.
