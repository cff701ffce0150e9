# Larger batches before overload

**Problem.** In a real fleet, threads that averaged 65 to 80% of a core called themselves overloaded at times, and refused rooms.
The rule had two faults. A loop was overloaded above 90% at turns of 1 ms, although a part of that time is paid per turn: with 15
peers, mostly nearly empty datagrams to and from each. And once overloaded, it stayed so until it was below 80%.

**Change.** Each 100 ms above 90% lengthens the turn by 0.2 ms, by 2 ms at most, and each 100 ms below 85% shortens it again. A turn's
sends to clients grow in proportion. A loop is overloaded only if it is above 90% with the longest turns, and until it is below 87.5%.
A loop that stays under 90% runs as before.

**What longer turns save.** Simulated with the CPU cost model, before deferred frames: 16 servers with 150 rooms and 11 to 12 peers each.

| Turn | CPU | Peer datagrams a second, both ways | Probe p50, p99 above the round trip |
|---|---|---|---|
| 1 ms | 24.6% | 8,061 | 4.6, 6.0 ms |
| 3 ms | 22.9% | 5,401 | 8.9, 13.0 ms |

That is 7%, less than I had guessed, and it breaks the limit of 10 ms. So long turns are not the default, and are used only where the
alternative is to refuse a match. The model has no cost for a wake-up, and sends a turn's datagrams all at once.

**Gain.** Simulated: 8 servers with 40 rooms each, throttled to a share of a core, for 8 s. It was not measured on real processes.

| Share of a core | Refused rooms of 449, before and after | Probe p99 above the round trip, before and after |
|---|---|---|
| 9% | 0, 0 | 13.3, 13.3 ms |
| 7.5% | 7, 0 | 17.9, 18.1 ms |
