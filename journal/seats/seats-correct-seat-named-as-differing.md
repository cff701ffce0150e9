# A correct seat in `differing_seats`

**Found by** a model tester of seats and results. With one of three players offline for 1 s, the result named the correct seat that
had stayed online. In a duel, a difference during such an outage gave `agreed`.

**Cause.** The leader compared and discarded a frame as soon as the seats heard in the last 400 ms had reported it. One against one
is a tie, which names both for good. A seat that had differed also never voted again, even after a backfill.

**Fix.** The newest 256 frames stay open, and each report is compared on arrival. A side is named once no missing report of a claimed
seat could change the winner. When a frame leaves the window its largest side wins. A tie is kept, without its frame, until a later frame
names one side, the missing seat closes, or the match ends. It is logged at once as a desync with no seat, so a failover cannot turn the
result into `agreed`. The player of a backfilled seat breaks ties.

**Designs that failed on paper.**

- Waiting only for seats whose reports have not yet passed the frame. After a failover, clients repeat 64 to 128 checksums each, so a
  seat can skip frames that the two others report, and they tie again.
- Naming a side as soon as it cannot *win*. Two against one with a report missing can still end in a tie, so the result would depend on the
  order of arrival.
- A full vote after a backfill. A new leader cannot tell from the log whether the seat differed before or after it, and the stored
  state of a history has no field for that.

**Tests.** In `crates/node/tests/rooms/checksums.rs`, all failing before the fix: `outage_of_a_correct_seat_does_not_tie_the_other_correct_seat`
(1 and 8 s, with and without a failover), `short_difference_during_an_outage_is_found`, `new_player_of_a_differing_seat_decides_a_tie` and
`tie_is_reported_once_the_seat_that_could_decide_it_has_left`.

**Cost.** While a claimed seat is silent, `Event::Desync` can come 256 frames later than before, and first with no seat. A difference that
ends by itself is still missed if its reports are more than 256 frames late. If such a tie is kept and the leader then dies, the result is
`disagreed` with no seat.
