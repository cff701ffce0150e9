# Which signal may end a drain

**Problem.** Any second signal ended a drain. Three of six servers got SIGTERM twice, 5 ms apart, as from a supervisor and a wrapper that
forwards it. All three exited with status 2, and 11 of 18 matches were stalled 8 s later (real processes). SIGUSR1, which log rotation
sends to every server at once, killed the process.

A developer still expects a second Ctrl-C to stop a server whose drain cannot finish.

| Option | Why not |
|---|---|
| Ignore a second signal for a second | Supervisors also repeat after many seconds, and it is one more time constant. |
| Only a second SIGINT ends a drain | `sudo`, `npm` and `timeout` forward the Ctrl-C that the server has already got, and some supervisors stop with SIGINT. |
| No signal ends a drain | Ctrl-C would not stop the last server of a room. |
| **Only the second signal from a terminal's keyboard ends a drain** | Chosen. The kernel marks those in `si_code`, so it needs no clock. |

A program that wants no drain sends SIGKILL, which the cluster survives as any crash. SIGQUIT drains too, because it is the graceful stop of other servers.
