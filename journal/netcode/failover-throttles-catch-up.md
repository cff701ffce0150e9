# A failover throttles a catch-up

**Found by** a model tester of the clients, on real processes. `c8de75d` has it too.

**Symptom.** A player at 300 ms of round trip returns after 15 s to a 120 Hz room with large frames, and the leader dies during the catch-up. The player then gets 107 frames a second, and has not caught up after 23 s. Without the death it takes 6 s.

**Cause,** by reading. The successor's unsolicited stream starts at the live end. The client holds that span, and so reports its whole backlog as one gap. The backlog goes out as repairs, whose window
grows only with round trips of new entries. `MAX_UNACKNOWLEDGED_BYTES` admits none, so it stays at 32 entries.

**Fix.** While a gap of over 128 entries is repaired, each acknowledged entry opens the window by one, up to 128. The two options below were not needed.

| Option | Risk |
|---|---|
| The client discards spans far beyond its length | A burst loss of small entries looks the same, and would then never be reported |
| The server treats a long gap at a restart as unsent | Every later report repeats that gap, so the acknowledgement, the repairs and the round trips must all ignore it |

**Test.** `a_failover_does_not_throttle_a_catch_up`: the player lagged by 1,643 frames after 12 s, and now by under 60.
