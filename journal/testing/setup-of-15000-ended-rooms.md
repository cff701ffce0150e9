# The setup of the test with 15,000 ended rooms took too long

**Found** in a series of repeats: in one of 13 runs, creating and ending the rooms took 48 s. The test allows 45 s, because the first rooms retire after 60 s, and the fault must find all of them. One run in CI took 62 s in all, and so about 38 for the setup.

**Cause: the test.** Its 32 callers each created a room, ended it and fetched its result, and each step waits for syncs on the real disk. So the latency set the pace, not the throughput. With each call timed:

| Mean, ms | Creation | End | Result and replay |
|---|---|---|---|
| The first 7,500 rooms | 12 | 30 | 5 |
| The last 4,500 | 21 | 34 | 11 |

No creation or fetch took over 52 ms, so this run had no long wait in the product. At 469 rooms for each caller, 96 ms a room exceed the limit: twice the usual time. The failed run's logs were not kept, so that this was its cause is inferred.

**Fix.** 128 callers, which took 16 s on the same four CPUs. The rooms, both limits and the faults are unchanged, and the rooms are younger at the fault, so none retires during it.
