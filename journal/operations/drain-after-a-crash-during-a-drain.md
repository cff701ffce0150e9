# A drain after a crash during another drain exits with a needed vote

**Open.** A tester found it on real processes of `d8fc7f4c`, while checking [the previous fix](drain-before-a-death-is-noticed.md). It has no test and no entry of its own in the known issues yet.

**Trigger.** Three servers. One gets SIGTERM, is killed 0.15 to 0.4 s later, and loses its marker. A second gets SIGTERM 0.5 to 2 s after that.

**Effect.** The second exits with status 0. With its disk deleted and the first server back, creations still give 503 after 20 s: the registry has no leader, and needs the drained server.
It showed in 6 of 9 runs, and in all 6 in which server 1 was neither of the two. It did not show without the first SIGTERM, with a gap of 7 s, or on four or five servers (4 runs).

**Cause, by reading.** `can_release_voters` accepts a stale report from a draining server, so the dead one does not count as failed.
It is a variant of the known issue in which all servers but one drain.

## What held

Without players: a death and then a drain (6 runs), a drain and then a death (3), a quick reboot and then a drain (3), 12 rolling drains of 1.0 to 1.3 s each, a full stop of five
servers after a death in about 65 s (2), and a restart during a blocked import from `54a09d53`, which kept 12 of 12 results (1).

## Leads from reading

- The `upgrade` file is deleted before the sweep reaches the results. A restart between the two could bring expired results back.
- If that file cannot be written, the server only warns, and a later restart can then still drop unread results.
