# Three old disks resumed before a connected second device could object

**Found by** a model reviewer of the exclusions.

**Symptom.** A second device took a seat and played. All three disks were then restored to before its claim. The first sessions confirmed that log, and got other frames than the device had.

**Cause.** The recovery finished with the last report that it needed, although the device was still in its handshake.

**Fix.** If all three servers have restarted, the recovery lasts until 750 ms after the coordinator's start. A player sends its receipt [unasked](memory-snapshots.md), so it needs one round trip less.

**First attempt.** Counting the 750 ms from the promises made the slowest room of `total-power-loss.toml` take 1.04 to 1.22 s at 100 rooms, against 0.69 to 0.78 s and a target of 1 s.
Counting them from the first hello was no better.

**What remains.** A device that is offline or slower leaves [no evidence](indistinguishable-executions.md): `known_issue_a_second_device_that_is_offline_for_2_s_objects_to_three_old_disks`.

**Second attempt.** Every recovery by three restarted servers waited for the reconnect window. That test then passed, and so did those of [a full lobby](recovery-full-lobby-loses-frames.md) and of
[clients without leases](recovery-clients-without-leases.md). But each power loss paused every room for 21 s, and eight other tests of the client failed. It was undone, because it loses matches with intact disks to protect some with two or three restored ones:

| `total-power-loss.toml` at 100 rooms, simulated, one run | 750 ms | The whole window |
|---|---|---|
| Slowest resumption | 1.35 s | 21.0 s |
| Rooms lost, of 227 | 0 | 9 |
| Unanswered joins | 0 | 17 |
| Confirmed frames | 1,160,358 | 688,380 |

**Test.** `a_connected_second_device_objects_to_three_old_disks_that_its_predecessor_confirms` failed before.

**Cost.** In that scenario the slowest room now takes 1.02 to 1.23 s (simulated, one run of ten power losses), so it still misses the target.
