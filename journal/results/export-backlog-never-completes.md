# A backlog of exports never completed on a narrow link

**Found** by a tester: after an outage of the store, 0 of 32 replays of 1.2 MB were exported in 180 s, on a link that needs 42 s for them.

**Cause.** Each of the three holders started 32 uploads at once. They shared the link, all ran into the timeout of 30 s, and the next pass did the same.

**Fix.** The size of a batch follows the duration of the previous one, toward 5 s, and at most doubles. Shrinking on every failure was the first idea. But a pass ends when a whole batch fails, so with batches of one, a single record that the store refuses would block all later ones.

**Test.** `batches_shrink_until_they_beat_the_timeout_and_grow_on_a_fast_link` covers only the rule. The tester's script, with a real server and a shaped link, covers its use.
