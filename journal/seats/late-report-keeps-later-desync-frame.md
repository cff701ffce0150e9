# A late report of an earlier difference did not lower `desync.frame`

**Found by** a model tester of the core, by reading. One seat differed from frame 120 during its outage, and another from 150. The result said 150.

**Cause.** The history kept the frame of the first `Desync` entry, and the leader logged only new seats.

**Fix.** After the last frame, the leader logs a lower frame and the history takes it. A first version did that at once. A model tester found that snapshots
contain the frame, so that correct clients of two releases committed different digests. A running room therefore still shows the first frame that was found.

**Test.** `a_late_report_of_an_earlier_difference_lowers_the_first_frame` fails without the fix.

**Cost.** A client or replica of `c8de75d` keeps the later frame in that case, also in its copy of the result.
