# A spectator with a long delay loses the end

**Found by** a model tester of seats and results. With a delay over 60 s, the spectator was refused 60 s after the end.

**Cause.** Only the replica that streamed to it outlived the 60 s of an ended room. The two others retired, and their tombstones answered its next hello with a final refusal.

**Fix.** A replica stays while it has a spectator's connection, which keepalives hold on all three. The limit is now two minutes above the longest delay; it was equal to it.

**Test.** `delay_outlasts_the_lifetime_of_an_ended_room` failed before the fix.

**Cost.** Three replicas stay for the delay, not one, and up to 30 s after a spectator's last datagram.
