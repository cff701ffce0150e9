# A result had a seat's last checksum, but not its outcome

**Found by** a simulator sweep: seed 14012431 at `22ec4f4`.

**Cause.** The player had the last frame, but not the `Stopped` entry. Only final messages always carried the outcome. Until then,
the outcome and the periodic checksums had separate datagrams and timers. After an outage, a periodic batch reached the leader 32 ms before
the end's timeout, and no outcome did. Logging each sent and received message showed that.

**Fix.** Until the log has the outcome, each periodic batch shares a message with it. A player of whom neither arrives in time is silent.

**Cost.** One more datagram every 250 ms during that wait.

**Test.** `periodic_checksum_of_the_last_frame_does_not_arrive_without_the_outcome`, which fails without the fix.
