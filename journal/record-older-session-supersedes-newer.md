# An older session superseded a newer one

**Found by** two testers, of clients' records and of seats. Of two sessions that started 2 s apart in one pause, the one on the slower link won. A session that was suspended before its claim
took the seat from one that had played for 10 s.

**Cause.** The last claim in the log won, and nothing else ordered sessions.

**Fix.** A hello states its session's age, in former padding. Each replica keeps the earliest start that a session's hellos imply. A session that started over 0.5 s before the holder is
neither logged nor relayed, and is no contact. The replica that would log or relay its claim refuses it, once the holder's claim is stable. The margin covers a hello's delay.
A holder's start is used only if its handshake stated an age, so a client of an earlier release is never the reason for a refusal.

**Rejected.** Refusing a session whose first hello preceded the holder's claim. Two sessions that start in one pause both meet that condition.

**A flaw in my first version.** If a server's clock stopped just after the holder had joined, the age of a relaunch during that stop dated it before the holder. A session's start
now counts as of its first hello, or of the holder's latest one (`session_that_starts_while_the_local_clock_is_stopped_is_not_older`). That error now also needs the loss of the relaunch's first hellos.

**Limits.** The later claim still wins between sessions that start within 0.5 s, and if the deciding replica has had no handshake of the holder since its restart.
If a session's clock stops before any of its hellos has arrived, that time is not part of its age.

**Tests.** `slower_link_does_not_win_when_two_sessions_start_in_one_pause`, `session_that_was_held_up_before_its_claim_does_not_supersede_a_newer_one`.

**Cost.** The wire version is unchanged. Games need the new client.
