# At 1 and 2 Hz, a restart expired seats early

**Found by** a tester. Players were offline for 4.2 s of a 5 s window, and all servers restarted. 3 of 100 seats expired.

**Cause.** At a slow tick rate a late frame stands for any contact within 2.5 ticks. A replica stored the exact contact only at its first report after that frame, up to 250 ms later.
After a restart in between, only the log's earliest date was left.

**Fix.** Below 7 Hz each replica stores the contacts of present players too, its own and the reported ones. The record then precedes the late frame in its WAL.
That alone still failed for a contact late in a tick, because the record is a frame count, rounded down. A restored contact now gets a tick less 0.4 s.
Dating a late frame by its latest possible contact was the other option. It would keep seats for up to 2.5 s too long.

**Cost.** In those rooms, one small WAL record for each token and tick on each replica. The format is unchanged.

**Test.** `restart_of_all_servers_keeps_the_window_of_a_slow_room`, also without the former leader.
