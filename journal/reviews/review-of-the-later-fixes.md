# A review of the fixes after 5b17358, and what has no test

A model reviewer read 5b17358 to fc6ceb9, and ran nothing. About 30 changed checks were as strict as before, or had been wrong.
One is weaker: in `a_zone_that_is_cut_off…stops_no_key` the lost zone need not bind keys any more, so its check for hidden keys can be vacuous.

## Exclusions that are wider than their proofs

| Part of the row | Why the proof does not cover it | Outcome |
|---|---|---|
| A memory snapshot in a match that has recovered before | A connected player has a receipt, which only lacks an epoch | [Fixed](../recovery/memory-snapshot-after-a-recovery.md) |
| 750 ms for a session that no log names | Nothing in the brief requires progress that soon | [Open, with a test](../recovery/recovery-three-old-disks-outrun-second-device.md) |
| Former members that hear a session of every token | The proof covers only hearing of most servers | [Fixed for new sessions](../recovery/former-members-trust-relaunched-apps.md). The rest has a test |

## Open, without a test that is expected to fail

| Source | Case |
|---|---|
| Authors of fixes, by reading | An older session [can win](../seats/slow-loop-lets-older-session-win.md) beside a server of `c8de75d`. The others are closed: [100 launches](../seats/sessions-unordered-after-100-launches.md), [a late outcome](../clients/slow-loop-reports-outcome-late.md), and early frames [after a restart](../seats/spectator-early-after-a-restart.md) or [by forgery](../seats/spectator-forges-acknowledgements.md) |
| Sweeps of seeds | [Grouped by cause](../testing/varied-seeds.md#failures-by-cause). Its last table has those without a test |
| Seeds of `c8de75d`'s ancestors | Never diagnosed: [six slow drains or recoveries](../operations/waits-in-drains-and-readiness.md#seeds-that-had-failed-on-such-waits), and [others that did not repeat](old-leads-that-did-not-repeat.md) |
| Earlier measurements | [Stalls of 430 ms](../scale/region-test.md), [skipped inputs](promise-check.md) and [late browser inputs](../browsers/browser-gateway.md). [Freezes on `mobile_5g`](../netcode/slow-syncs-freeze-short-windows.md) and [delays under 30 ms](../failover/leader-with-a-small-delay-stays.md) now have tests |
