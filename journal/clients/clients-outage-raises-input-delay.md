# An outage raises the automatic input delay

**Found by** a model tester of the clients. A roommate's outage of 1 s raised the delay from 0 to 10 frames for 10 s.

**Cause.** The controller took an outage for one sample. But the leader waits up to 200 ms for each frame until the seat counts as absent, so a
dozen confirmations in a row are late.

**Fix.** A confirmation whose newest frame has a `Late` slot is no sample. Counting each run of late confirmations once, as the report suggested, would also
hide a real rise of the round trip.

**Test.** `automatic_delay_ignores_the_waits_for_a_seat_in_an_outage`, for the own and a roommate's uplink, failed before the fix.

**Cost.** The delay does not adapt while every frame has a late slot.
