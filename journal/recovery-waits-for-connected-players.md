# A recovery waits 21 s although every player answers

**Found by** simulator sweeps, as "no confirmation within 5 s": 6 of 10,000 seeds at `7b24da7`. **Open.**

**Symptom.** All replicas are candidates in one epoch, and one asks for witnesses. The players are connected and have reported. The disks may be intact.

**Cause.** A recovery by all servers [goes on at once](recovery-short-logs-end-together.md) only if one witness has a [lease](recovery-released-result-discarded.md). Here every report that counts is stale,
so `select_reports` returns `None`, as it does for an absent player.

| Why no session has a lease | Seeds |
|---|---|
| Claims and frames are committed, but no session has received its claim | 31003621; 34 with [the handover of all checksums in a transfer](backfill-discards-checksums.md), which only changed its trace |
| The same before the first frame. A full lobby would not wait, but a kicked seat with `backfill` counts as silent, even if its session answers | 34003525, 34003968, 36004123, 36005132, 36008030 |
| The leases expired in over 20 s of faults. The checker excuses that only after 16 s without a committed frame, but a brief leader can commit frames without renewing a lease | 36000525, 36001261, 36006606 |

The last row is the documented cost of that rule. The first two pause a match that has only just begun.

**A wrong guess.** Seed 34 was taken for a lasting hang, because the checker stops after 5 s. With a checker that excuses the wait, all ten seeds resume 16.5 to 21.3 s after the heal and pass every other check.

**No fix was built.** Both options relax a rule that protects confirmed frames, and need the model check first.

| Option (on paper) | What has to be shown |
|---|---|
| A session without its claim has a lease from its start | That no leader released entries in that time. The leader's 20 s can have begun before the session did |
| A closed seat does not keep a lobby from being full | That the lost entries gave the seat to no replacement. Otherwise it widens the open case of the full lobby |

**Test.** `known_issue_players_who_have_not_received_their_claims_do_not_delay_a_recovery` shows the first row with intact disks: 20.8 s, against 0.2 s if the claims have arrived.
