# A review of the exclusions and of changed checks

A model reviewer read 7b24da7, and ran nothing. An exclusion is justified only if a harmless execution that must make progress looks the same to every running server and connected client.

## Exclusions without such a proof

The first two are now a [known issue](../recovery/recovery-false-witness.md). The next three were narrowed by fixes for [a second device](../recovery/recovery-three-old-disks-outrun-second-device.md),
[a memory snapshot](../recovery/memory-snapshots.md) and [former members](../recovery/recovery-former-members-resume-alone.md).

| Row of "Outside the guarantees" | Why [its argument](../recovery/indistinguishable-executions.md) fails |
|---|---|
| A lying player or stopped clocks, beside two empty disks | The coordinator sees that one log is left, and may pause |
| The same in a recovery from two servers | Nothing requires that recovery. Clients of earlier releases can be recognized by their missing receipts |
| Three damaged disks, and a session that no log names | That session has a receipt |
| A memory snapshot | Connected players hold receipts, which only recoveries verify |
| Three former members with old disks | Their member files name silent peers, and nothing requires them to resume within 1.5 s |
| A second room after one lost disk and one server that is unreachable for 10 s | The servers see both faults, so 503 is allowed. `known_issue_a_key_outlasts_one_empty_disk_beside_one_stopped_server` shows it |
| 404 behind a long partition | Nothing requires a 404 |

**Why the recovery beside two empty disks stays.** The reviewer suggested undoing it, with the [early repair](../placement/death-after-zone-loss.md) that it makes possible. Before, a zone's loss and one server's death ended matches.
Now a loss takes a zone's outage, the wipe of another zone, and a player who leaves or lies. We judged the earlier bug to be the likelier one.

## Checks that can hide a bug

| Check | State |
|---|---|
| The promise check excused the wait for absent players after partitions too | Fixed: only after restarts. It still excuses the wait for an expired seat |
| Seed 255 stalled a spectator for 370 ms under one version of the recovery's notices. It passes because fewer notices restored its trace | Open, and one of the [rare stalls](../testing/varied-seeds.md#open-failures) |
| The simulator's episodes start after the wait for absent players, so no death or drain overlaps it | Fixed: they overlap it, and only a drain's 30 s start afterwards. Without that, seed 52001611 failed: 16 s of the wait, and then the redirects for absent players |
| The timeout of all server tests rose from 30 to 51 s for that wait | Fixed: only for the three tests that meet it |
| `frames_that_a_roommate_queued…` has a pause timeout of 120 s, which hides a timeout during the wait | Fixed: the default, and no session may time out. The player who is offline through two waits has 21 s more |
