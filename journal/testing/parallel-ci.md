# CI in parallel lanes

**Problem.** `.ci/run` took 34 minutes on 32 CPUs: 15 steps in series, of which four rebuilt the binary with other features. It printed no times.
The target was 15 minutes with no check lost. One test plays ten real minutes, so the floor is the build plus 11 minutes.

| Option | Verdict |
|---|---|
| Shorten the long tests, and move the release builds and the git install out of CI | Not needed, and it would change fault tests |
| A fixed range of CPUs for every lane | Not built. The tests on real time mostly sleep, so their CPUs would idle while the builds queue |
| **Fixed ranges for the tests on real time, and everything else on all CPUs under `SCHED_IDLE`** | Chosen |
| All tests under nextest | The README's command is `cargo test --workspace`, and CI must run that. At 514 s it is not the longest lane |

**Result** (one run, fresh clone, warm download caches, beside other builds and sweeps): 942 s.

| Step | Seconds |
|---|---|
| Build | 117 |
| `simulations`, `package` | 744, 703 |
| `long-timed`, `processes`, `tests`, `web` | 655, 646, 514, 430 |
| `timed`, afterwards | 78 |

The lanes at idle priority ended last, because they get only the CPU time that the others leave.

**What went wrong.**

- `cargo build -p framelog` selects other features than a workspace build, and would replace the binary under running tests. Every script now makes the same build.
- With `sched_autogroup_enabled`, `SCHED_IDLE` yields only within one session, and all of CI competes as one group with each other session. At a load of 170, two tests that create
  15,000 and 20,000 rooms failed. The first took 304 s there, and passed in 44 s on four idle CPUs. The three heaviest tests of the pool now count as four each.
- nextest printed failures only at the end, which hid the cause of one for ten minutes.

**What it found at once.** A drain waited for reports on the players of an ended room, which no voter sends. Two drains then left the room without a majority. Only an ignored test covered that.

**The disk is shared too.** A second run took 759 s, and failed the promise check. Two separate clusters stalled for up to 374 ms in the same third of a second, without a fault, 30 s after the build had ended.
That is when the kernel writes back the build's files, so a delayed `fdatasync` is the likely cause; it was not traced. Idle priority does not separate disk traffic.
The promise check and two more tests of the 300 ms limit now run last, after a `sync`, and are unchanged. That makes CI about 19 minutes (extrapolated), over its target.
Running the promise cases as separate tests on the idle CPUs should bring it back to about 14.

## No build beside the tests on real processes

The ten-minute snapshot test then failed twice, with 586 and 22 frozen ticks in all three of its games at once. The second time nothing but CI ran.
Its three servers share one disk and four CPUs, so one stall of the machine is a fault of all three, and the test had no means to tell that from a bug.

| Guess | Test | Result |
|---|---|---|
| A rare stall in the product | Four runs at real-time priority, beside builds at a load of 50 to 125 | No frozen tick in 43 minutes of play |
| Deleting a build directory stalls the disk, which is mounted with `discard` | Write, sync and delete 3 GB beside a probe | The longest sync took 99 ms |
| The Kubernetes test stalls the machine | One run beside the probe and those four tests | It passed, and the longest sync took 100 ms |
| Builds and a busy host together | The same probe for 35 minutes beside builds | Nothing over 120 ms for 25 minutes. Then the host took up to 39% of the CPU time: CPUs stalled for up to 225 ms, and syncs for up to 522 ms |

A sync of 522 ms is enough to freeze a game, so the last guess fits, although the failed runs had no probe. Two changes follow from it.

- CI ends its builds before it starts the tests on real processes. Only the engines' matches, which have loose limits, still run beside builds.
- The snapshot tests run the stall probes of the machine runs: a thread on each CPU, and one that syncs the same disk. A freeze is excused only if those were stalled for 250 ms of the
  preceding 1.25 s, and the long test fails if their stalls add up to two minutes. A stop of the three servers for 1 s fails the test, and a stop of the probes with them does not.
  A reviewer found the first version, which looked at single stalls, both too strict (two syncs of 240 ms) and unbounded.
