# A late report of an earlier difference did not lower `desync.frame`

**Found by** a model tester of the core, by reading. One seat differed from frame 120 during its outage, and another from 150. The result said 150.

**Cause.** The history kept the frame of the first `Desync` entry, and the leader logged only new seats.

**Fix.** The history keeps the lowest frame, and the leader also logs a lower one.

**Test.** `a_late_report_of_an_earlier_difference_lowers_the_first_frame` fails without the fix.

**Cost.** A client or replica of `c8de75d` keeps the later frame in that case, also in its copy of the result.
