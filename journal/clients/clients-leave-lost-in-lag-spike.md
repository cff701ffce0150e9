# `leave` is lost in a lag spike

**Found by** model testers of the clients and of seats. `leave` during an outage of 2 s closed the session, and the seat stayed open.

**Cause.** The request was repeated 20 times in 1 s, and the session then closed without an answer.

**Fix.** It is repeated until the refusal arrives, or for the reconnect window, after which the seat has expired. A room that has stopped refuses no
departure, so a leaving session now keeps receiving the log, and closes when that shows the stop.

**Test.** `leave_outlasts_an_outage_but_not_the_reconnect_window` failed before the fix.

**Cost.** An offline game that waits for `is_closed` waits for the reconnect window, not 1 s. It may drop the session earlier, with the old effect.

A second report of this bug is `seats-leave-lost-in-short-outage`.
