# A match that ended during an upgrade had two results

**Found by** a model tester of the core. With one replica on `c8de75d`, `outcome.silent_seats` was `[2]` or `[]` for one room, also after the upgrade. 36 of 263 rooms gave two values of `last_agreed_frame`.

**Cause.** Each replica stores its own tally, and [a fix](../seats/seats-lone-player-completes-match.md) had added unclaimed seats to the silent ones.

**Fix.** An unclaimed seat is silent only while it can still submit, so both releases store the same tally. Adding it when a result is read would have changed stored results, and left the difference during the upgrade.

**Test.** `a_seat_that_was_never_claimed_is_not_silent_in_a_result` fails without the fix.

**`last_agreed_frame`** is stored alike on all replicas. A server of `c8de75d` replaces it when it answers, which is [that release's bug](../seats/seats-last-agreed-frame-wrong.md). No stored value changes what
it shows with `agreed`, so the only fix is its upgrade. The changelog says so.
