# Rooms with a slow tick were admitted as nearly free

**Found by** a tester: on CPUs that carry 280 standard rooms and had 150, all of a wave of 400 rooms with 16 seats at 3 Hz were admitted. The earlier rooms then froze in 96% of their frames.

**Cause.** A room cost `seat_count × tick_hz`, but a client sends a round at least every 50 ms, and each is answered.

**Fix.** A seat costs at least 20. On real processes, in one run, 106 of that wave were admitted, and no frame froze. A room that runs still counts with its measured datagrams against the CPU's limit.

**The cost.** Below 20 Hz, rooms of over three seats use more of `max-rooms-per-thread`: one of 16 seats at 3 Hz costs 320 instead of 60.

**Test:** `a_room_costs_its_most_used_resource`.
