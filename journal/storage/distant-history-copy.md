# A large history was copied at 128 KiB a round trip

**Found by** a review of the known bugs. With 200 ms between zones, a room of 37 MB lacked its third copy for over 30 s after a death (simulated).

**Cause.** Each run is verified by the first hash of the run after it, so one is in flight at a time, and its size was fixed. The request was also repeated every 100 ms, so a distant source sent each run more than once.

**Fix.** The requester names the size. It doubles, up to 2 MiB, while a run takes under three round trips, and halves above six. A request is repeated only after a round trip.
Nearby zones keep runs of 128 KiB, and the source's budget paces the fragments as before.

| Rejected, on paper | Why |
|---|---|
| The source chooses the size from its round trip or its queue | A repeated request would get another run, which discards the fragments received so far |
| Several runs in flight | A request names the hash at the run's end, which only the later run reveals |

**Cost.** A source holds up to 32 MiB of runs, not 2, and a requester 8 MiB. A peer of `c8de75d` ignores the size and keeps its rate.

**Test.** `a_large_history_is_copied_between_distant_zones_within_30_s` was an expected failure.
