# Requests before the metadata

**Found by** a model tester of the clients. With one lost datagram at the join, 2 to 4 of 10 games that take their seed from the
metadata ended in another state than the replay.

**Cause.** Any message sets `is_seated`, and `advance` then stepped, although entry 0 was missing. The game saved an unseeded
state at frame 0, and the first rollback loaded it. Only the Bevy plugin held requests back.

**Fix.** `advance` queues no request until the log has entry 0. The report suggested returning at the top of `advance`. The return is
after the clock and the input sampling instead, so that the lost datagram costs no input.

**Test.** `no_request_precedes_the_metadata` moves a 25 ms downlink outage across the join, and failed before the fix.

**Cost.** A joiner that loses entry 0 predicts nothing until that entry is repeated.
