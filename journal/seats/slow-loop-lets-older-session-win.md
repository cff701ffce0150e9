# An older session won against a newer one with a slow game loop

**Found by** a model tester of seats, as a lead. On virtual time, a holder whose loop ran at 1 Hz lost its seat to a session that had started 0.7 s earlier, in 5 of 5 timings.

**Cause.** A [proof of the order](record-older-session-supersedes-newer.md) needs an answer to a challenge within the distance of the two starts, and such a loop answers a second late.
After four late answers the later claim won, although every hello showed it to be the older session's.

**Fix.** After four late answers, the starts that the hellos imply decide. Both sessions have just sent one, so a stop of the server's clock, which broke the very first fix, shifts both alike.
An answer to a challenge from before a stall does not count, because only one of the two starts would be shifted. A holder's hello now also counts as hearing it: a slow loop needs over 2 s for the handshake that a challenge forces.

**Test.** `holder_with_a_slow_game_loop_keeps_its_seat_against_an_older_session` fails without the fix.

**Cost.** A relaunch that seems older than a holder that died in its handshake waits up to 3 s, not 2 s.

**Related leads.**

| Lead | Result |
|---|---|
| The older session wins beside `c8de75d` | True. That release's client states no age, and the older session wins if either has such hellos: `known_issue_older_session_with_legacy_hellos_does_not_supersede_a_newer_one` and `known_issue_newer_session_with_legacy_hellos_keeps_its_seat`. Its leader logs every claim, by reading; a test would need its binary. No upgraded server can change either |
| Two newest sessions were superseded in a run with recoveries | Not reproduced in 400 random cases of three sessions, round trips of up to 400 ms, outages, and stops or restarts of two or three servers. The tester's checker also reports a newest session that was silent, which the guarantees exclude |
| A seat outlasted a window of 3 s by 1.4 s | Not reproduced in 1,000 random cases with one or two faults at 1 to 60 Hz. Without the pauses, in which the window stops, none was over by 1 s. Three at 1 and 2 Hz seemed to be, by up to 1.3 s, because their pause was too short to show between the frames |

What concerns older servers or clients [no longer exists](../storage/one-version-for-each-wire.md).
