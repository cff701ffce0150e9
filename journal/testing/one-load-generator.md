# One load generator, and links that are functions of time

## Problem

The process runner, the simulator and the offline reference sequencer must all face the same players on the same
networks, or their figures cannot be compared. The load must also split over any number of shards.

## Decisions

- **Everything scripted is a pure function of the scenario and a room's arrival.** Each shard computes the whole arrival
  sequence and keeps every n-th room. The alternative, drawing behaviors while the run goes, would make the draws depend
  on the system's timing, and the reference could not rebuild an outage. A record therefore stores only the arrival.
- **Loss state, jitter and spikes are cursors on traces over time,** and per-packet draws hash the send time. With one
  random stream per link, a design that sends one more packet would shift every later loss.
- **Packets sent in the same microsecond also hash their ordinal.** With the time alone, a catch-up burst would be lost
  or delivered as a whole.
- **The warm-up creates exactly the mean number of rooms, with length-biased residual lengths.** Poisson arrivals from
  an empty system need several match lengths to reach the stated load. A test holds the load within 6% of `rooms` from
  the first measured second, with lognormal lengths.
- **Matches end by their frame limit,** so that the checker knows each last frame in advance. The API ends only those
  that a pause has delayed.
- **Packets in flight and ticks share a timer wheel** with 128 µs buckets that are sorted when opened, so the order is
  exact and a seed replays. It was not timed against a plain heap.

## What went wrong

The `truncated` fault first cut a message before the client padded it. The padding completed the cut input with zeros,
so the client sent a well-formed input that it had never sampled. Truncation now follows the padding.

## Cost

A profile of `framelog run` at 500 rooms (real processes, on an overloaded machine, so void as a speed measurement) put
62% of the load generator's samples in the kernel, mostly on one send and one receive per player and frame, and 34% in
user code. No user function exceeded 3%, and that one is the timer dispatch with its inlined callees. The players' own
sockets, not the emulation, set the cost.
