# The client's cost per frame

**Problem.** The client may take 20 µs a frame outside the game and system calls. `bench/run paths` gave a mean of 7 µs and a
p99 of 40 to 65 µs, and nobody knew what the slow frames did. **They do the same as the fast ones, on a cold core, and a game
has only such frames. The goal is missed at the mean too: 24 µs.** Nothing that was tried closes the gap, so the client is unchanged.

All figures are from real processes on a busy 32-core AMD EPYC VM, which has no performance counters.

## The breakdown

The benchmark runs four sessions in turn after each sleep. It now reports the first one separately (`76bf62b`).

| Three runs, µs | Mean | p50 | p99 |
|---|---|---|---|
| First session | 23.8, 24.3, 24.8 | 23.4, 24.3, 24.5 | 63, 31, 33 |
| The other three | 3.3, 3.3, 3.4 | 3.2, 3.3, 3.3 | 6.7, 5.4, 5.8 |

A copy of that loop timed the calls, and single-stepped one frame.

| Part | Cold p50 | Warm p50 |
|---|---|---|
| `handle_datagram` | 11.4 µs | 1.5 µs |
| `advance` and the requests | 4.7 µs | 0.7 µs |
| `transmit` | 3.4 µs | 0.6 µs |

The frame ran 7,900 instructions in 516 cache lines and 31 pages of code. Each part's cold time is about proportional to the lines
that it is the first to run, at 40 ns a line. Encryption is about 85 of the lines, and no other function exceeds 75.

The guesses were keepalives, allocation and preemption. Each of the eight slowest frames sent one datagram and had no page fault
and no context switch. Frames beyond 35 µs have one step of about 40 µs in any part, of any session, which looks like an interrupt.
Spinning in place of the sleep gave 17 µs against 20, so the core goes cold even while the thread keeps it, probably because the host shares it.

## What was tried

Prototypes in that copy of the loop; none was committed. The variants alternated by frame or by run.

| Cold p50, µs | Without | With | Verdict |
|---|---|---|---|
| Prefetching the session's data | 25.7, 25.3 | 26.8, 25.9 | No gain: the data is not the problem |
| Prefetching exactly the traced lines of code | 25.7, 25.3 | 21.2, 21.2 | The bound for any code prefetch. The rest is presumably branch predictors and the instruction TLB. |
| `aes` 0.9.2, which has no AVX-512 key broadcast | 21.4, 23.1, 24.4 | 18.8, 21.0, 21.7 | A library cannot pin its users to an old version |
| `opt-level = "s"` with fat LTO | 21.4, 23.1, 24.4 | 18.8, 19.4, 20.5 | The game's build decides that |

The p99 stayed above 26 µs in all of them. 24 µs is 0.15% of a frame at 60 Hz.
