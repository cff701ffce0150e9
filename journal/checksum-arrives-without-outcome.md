# A result had a seat's last checksum, but not its outcome

**Found by** a simulator sweep: seed 14012431 at `22ec4f4`.

**Cause.** The player had the last frame, but not the `Stopped` entry. Only final messages always carried the outcome. Until then,
the outcome and the periodic checksums had separate datagrams and timers. After an outage, a periodic batch reached the leader 32 ms before
the end's timeout, and no outcome did. Logging each sent and received message showed that.
