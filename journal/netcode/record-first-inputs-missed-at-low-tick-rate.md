# A player's first 18 inputs were marked missed in a slow room with a low `max_wait_ms`

**Found by** a model tester with a record of each client's inputs, on real processes and clean links.

**Symptom.** At `tick_hz` 10 and `max_wait_ms` 20, with games that render at 30 Hz, 14 and 17 of 60 seats missed all of frames 0 to 17. With `max_wait_ms` 200 none did.

**Cause.** `RenderPace::get_lead_us` is 0 until the mean offset between a tick and its rendered frame exceeds 2 ms. That mean starts at 0 and moves once a tick, so it needs
17 ticks at any rate. Until then an input leaves up to one rendered frame late, and every input does if the render rate is a multiple of the tick rate.

**Fix.** In a room that waits less than 100 ms, the session asks for a call every 10 ms between the start and its first tick. A game that misses those deadlines is paced by rendering, and its clock
leads from frame 0. Later the mean moves with time, not with ticks.

**Failed attempts.** Using the lobby's 50 ms rounds as the deadlines missed a game that renders at exactly 20 Hz, which still lost up to 11 inputs. Probing in every room changed
the first second of default rooms, which do not need it: a slow device's deepest rollback went from 7 to 8.

**Test.** `the_first_inputs_of_a_slow_room_with_a_short_wait_are_not_missed` lost 18 inputs before the fix, and now permits none, at five combinations of tick and render rate.

**Cost.** In such rooms, a game that sleeps until the session's deadlines wakes 40 more times before frame 0.
