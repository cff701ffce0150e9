# A pause was counted twice in the timeline

**Found by** a model tester: after a pause of 20 s and a reconnect, `ended_at` was 12 s in the future.

**Cause.** The report has two sources of time: absolute annotations, and the relative `shift_ms` of a `FrameTiming`. A resumption logged the absolute time, and the next frame then added the whole pause again.
An event in the next 5 s got that time, and no later event may precede it. A takeover after an outage did the same until its first commit.

| Option | Verdict |
|---|---|
| The report ignores `FrameTiming` | Rejected: the replays of earlier matches would give other times than their stored results |
| The leader logs the time after the `FrameTiming` | Rejected: a segment that ends between the two entries would be withheld for another pause |
| **The leader logs the time less `shift_ms` before it, if the report's time differs by over 20 ms** | Chosen |

**Cost.** At most one entry of about 8 bytes for each `FrameTiming`. Logs of earlier releases keep their wrong times.

**Tests.** `events_after_a_backends_pause_have_their_times` failed before. `return_in_the_first_frame_after_an_outage_has_its_time` covers the outage.
