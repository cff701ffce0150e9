# A starved server was admitted 32 rooms

**Found by** a tester of [the rule that a nearly idle node is never overloaded](stalls-are-not-capacity.md). Three servers with 1.5% of a core each admitted 27 to 45 matches and refused none. Those ran at 28 to 59 frames a second.

**Cause.** That rule looked only at the load, however rarely the loop ran.

**Fix.** A node with replicas is overloaded at any load once its loop has spent 75% of its recent windows in delays of over 50 ms, and until that is under 40%. A window lasts at least 100 ms and counts once, so it takes 14 long delays,
and one pause of any length does not. The stalls that once refused rooms in CI are shorter or rarer: 30 ms in every 60, or a few busy loops on the same CPU. A node without replicas is exempt, because hundreds that start on a few cores are all starved for a while.

| Option | Verdict |
|---|---|
| Compare the rooms' frames with their tick rates | On paper. Rooms also fall behind for their players and their peers, and a starved node needs 10 s for a pass over its rooms. |
| The wait in the kernel's run queue | On paper. A lightly loaded loop beside three busy processes waits far longer than it runs, and still carries 140 rooms. |
| 85% of the windows, without hysteresis | Built. The share of a starved loop moved between 42 and 93%, so 38 of 43 rooms were admitted, at 41 frames a second. |

The three servers were then admitted 23 rooms and refused 7, at 58.8 frames a second, in one run of a development build without the hysteresis.

**Test:** `only_long_delays_for_most_of_several_seconds_are_starvation`.
