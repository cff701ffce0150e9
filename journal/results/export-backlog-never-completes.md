# A backlog of exports never completed on a narrow link

**Found** by a tester: after an outage of the store, 0 of 32 replays of 1.2 MB were exported in 180 s, on a link that needs 42 s for them.

**Cause.** Each of the three holders started 32 uploads at once. They shared the link, all ran into the timeout of 30 s, and the next pass did the same.

**Fix.** A batch that took over 20 s is followed by a quarter of its size, and one under 10 s by twice its size. Shrinking on every failure was the first idea. But a pass ends when a whole batch fails, so with batches of one, a single record that the store refuses would block all later ones.

**Our first rule caused a regression.** It scaled the size toward 5 s a batch, and so took latency for a full link. With 1.5 s for each request, one room took 4.5 s, the size stayed at 1, and a second tester's backlog grew for good. The rule's test now has latency too.

**Open.** The library's read timeout runs from the start of a request to the head of its response, so one upload still has 30 s. Three holders on 1 Mbit/s never export a replay of 4.4 MB. We did not try a fix.

**Test.** `batches_shrink_until_they_beat_the_timeout_and_grow_on_a_fast_link` covers only the rule. The tester's script, with a real server and a shaped link, covers its use.
