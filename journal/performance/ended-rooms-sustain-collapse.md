# Ended rooms sustain a collapse

**Open. Found** by a tester, with three servers on one CPU and 12,000 recently ended rooms. After a restart of two servers, a live room froze and the registry had no leader for 60 s, against 4 s in the control. It did not show with a core for each thread.

**Cause.** [Ended rooms wake](ended-rooms.md) at a fixed 1,000 a second, which takes about 45% of a core whatever the load. With less, peers suspect each other, and the recoveries fail and repeat.

**Tried.** A rate that falls while the event loop is late made the tester's script hold, on a build with debug assertions. That build also had a change of the client's clock, and two simulations failed with it.
We had no time to test the two changes apart, so neither is in the product.
