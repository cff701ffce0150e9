# A failover extended an absent seat's window

**Found by** a tester who checked a record of clients' requests. At 1 Hz, a leader's death 2.4 s into an absence let 10 of 10 players
return after 22.5 s. Seed 9116089, undiagnosed until now, has the same symptom in a slow room (23.0 s), and passes with the fix.

**The checker hid it.** It subtracted the whole window of any fault that permits a pause from a silence. It now subtracts only the pauses that the
record shows, and the parts of such a window in which no player was connected. 3,000 plain seeds found nothing with that, because they expire only 9 seats.
So a generator drew 400 scenarios with absences around both limits, at 1 to 60 Hz, under one to three crashes, power losses, partitions and pauses.
26 seated a late player. None refused a timely one, before or after the fix.

**Cause.** A silent seat is logged as late for the presence timeout, which is 2.5 s at 1 Hz. Each new leader started that timeout again.

**Fix.** A new leader continues the timeout from the latest contact that it knows, and a late frame no longer counts as a contact at that frame.
That would shorten the window of a player whom only the dead leader had heard, so below 7 Hz the replicas report every contact.

**Wrong guess.** That this was all. The test still failed after two restarts: the log dates a contact up to a tick late, and a restarted leader added its 0.7 s for
redirects on top. That allowance now counts from the contact.

**Rejected.** Counting a seat's consecutive late frames. A player who is catching up is late and connected, and would lose up to 2.5 s.

**Tests.** `failovers_do_not_extend_the_window_at_any_tick_rate`, `failover_does_not_shorten_the_window_of_a_slow_room` (it guards the other limit, and passed before), and the
checker's `a_failover_does_not_restart_the_reconnect_timer_but_a_pause_stops_it`, which had asserted that a fault without a pause stops the timer.

**Cost.** Below 7 Hz, the leader sends each follower four reports a second for each player. At any rate, a seat that is late in the last frame before a failover is absent
from the next one on, unless the successor knows of a recent contact.
