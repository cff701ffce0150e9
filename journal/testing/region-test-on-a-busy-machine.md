# The region test failed on a busy machine

**Found by** the developers. `machines_inject_their_faults_and_a_missing_one_fails_the_report` counted 3 to 7 affected rooms, where the fault's target leads 2.
It failed in 1 of 12 runs on oversubscribed cores, and in 0 of 12 on idle ones.

**Wrong guess.** A starved server refuses the rooms that prefer it, so that they go to the target. Its log had no change of health, and a trace showed that all 16 preferences were met.

**Cause.** A room counts as affected if the target sent it a frame in the second before the fault. When a leader is not scheduled for about 50 ms, its clients ask the followers, and one of them answers
with a frame. A trace of two failures had one such datagram from the target in the third room. Servers and checker are right, and the test asserts real time: no gap of 50 ms in that second.

**Fix.** The test is unchanged, and runs with the other real-time tests, on cores of its own. It can still fail on a machine that stalls there.

**The demo's test** had also failed once on a busy machine. That did not repeat in 30 runs, 18 of them on oversubscribed cores. The demo applies the limit of 300 ms, which the other quick tests on real processes raise to 2 s,
so its test has moved to the real-time tests too, unchanged.
