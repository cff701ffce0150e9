# A recovery waits 21 s although every player answers

**Found by** simulator sweeps, as "no confirmation within 5 s": 6 of 10,000 seeds at `7b24da7`.

**Symptom.** All replicas are candidates in one epoch, and one asks for witnesses. The players are connected and have reported. The disks may be intact.

**Cause.** A recovery by all servers [goes on at once](recovery-short-logs-end-together.md) only if one witness has a [lease](recovery-released-result-discarded.md). Here every report that counts is stale,
so `select_reports` returns `None`, as it does for an absent player.

| Why no session has a lease | Seeds |
|---|---|
| Claims and frames are committed, but no session has received its claim | 31003621; 34 with [the handover of all checksums in a transfer](../seats/backfill-discards-checksums.md), which only changed its trace |
| The same before the first frame. A full lobby would not wait, but a kicked seat with `backfill` counts as silent, even if its session answers | 34003525, 34003968, 36004123, 36005132, 36008030 |
| The leases expired in over 20 s of faults. The checker excuses that only after 16 s without a committed frame, but a brief leader can commit frames without renewing a lease | 36000525, 36001261, 36006606 |

The first two pause a match that has only just begun.

**A wrong guess.** Seed 34 was taken for a lasting hang, because the checker stops after 5 s. With a checker that excuses the wait, all ten seeds resume 16.5 to 21.3 s after the heal and pass every other check.

**Fix.** A session without its claim reports an *initial* lease, which runs from its start. The coordinator accepts it only for a seat's first claim, and only if that is committed.
While a seat is unclaimed every committed entry is stable, so no leader began its 20 s before that claim, and the session started earlier still. For a later claim the 20 s can have
begun before the session did, so a relaunched app still needs its claim.

**Rejected.** Letting a closed seat not count against a full lobby would have widened [a loss](recovery-full-lobby-loses-frames.md).

**Tests.** `players_who_have_not_received_their_claims_do_not_delay_a_recovery` took 20.8 s before. `the_lease_of_a_first_session_that_lacks_its_claim_ends_before_a_release` and the model `release`
guard the other side.

**The last row.** In seed 52001908, one of 3,000, a leader ran for 270 ms with a backlog of large frames. Only the messages that ended the backlog renewed a lease, and a player who had a gap could not use them.
The first guess, that the client had forgotten when it sent the named datagram, was built and changed nothing. Any entry of the new leader now suffices, since all earlier releases precede it.
`players_who_are_still_catching_up_with_a_new_leader_have_leases` failed before.

**Cost.** None.

**What remains.** Two seeds of another sweep had every player connected, with expired leases. In 41004564 the room had had no new leader in 21 s of faults, and waits 21 s more. In 41001214 one server died and
another restarted 0.44 s after the end of a long pause, before any lease was renewed, so the room waits for the dead server. The conditions for progress allow both. That takeover renewed no lease because [its report was lost](takeover-report-lost-behind-a-gap.md).
