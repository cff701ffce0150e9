# A player's first 18 inputs are marked missed in a slow room with a low `max_wait_ms`

**Found by** a model tester with a record of each client's inputs, on real processes and clean links.

**Symptom.** At `tick_hz` 10 and `max_wait_ms` 20, with games that render at 30 Hz, 14 and 17 of 60 seats missed all of frames 0 to 17. With `max_wait_ms` 200 none did.

**Cause.** `RenderPace::get_lead_us` is 0 until the mean offset between a tick and its rendered frame exceeds 2 ms. That mean starts at 0 and moves once a tick, so it needs
17 ticks at any rate. Until then an input leaves up to one rendered frame late, and every input does if the render rate is a multiple of the tick rate.

**Still open.** No fix was tried. The lobby's `advance` calls show the render interval before frame 0, and could initialize the mean.

**Test.** `known_issue_the_first_inputs_of_a_slow_room_with_a_short_wait_are_not_missed` is expected to fail: 18 inputs are missed.
