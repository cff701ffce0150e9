# Packets that reach only a paused server do not restart the window

**Found by** the author of [the reconnect window](reconnect-window.md), who left it as a limit. A model reviewer reproduced it. **Since fixed** by [dating hellos](dating-contacts.md).

**Symptom** (simulated). One server was paused for 2 s, and clients could not reach the other two. Players who dropped 1.8 s into that time and returned 19.3 s later were refused in 8 of 8 rooms,
after 1.0 s in 7, and after 0.2 s in none. The record's checker reports no violation for it.

**Cause.** A server that wakes cannot tell when its queued datagrams arrived, and dates them near the start of its pause. Dating them at its wake would seat players who are too late.

**No fix was tried.** The kernel's receive timestamps would date them, unless the whole machine was paused.

**Tests.** `known_issue_packets_that_reach_only_a_paused_server_restart_the_window`, and its control.
