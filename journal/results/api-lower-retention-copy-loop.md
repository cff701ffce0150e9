# A server with a lower retention copied expired records in a loop

**Found by** a model tester of the API. With 60 ms of round trip and 5,000 old results, a server that restarted with a lower `retention-s`
downloaded and deleted over 120 packs in a minute, and stayed not ready.

**Cause.** It requested every record that it lacked, and a copy that inherited too great an age was deleted before the second offer that
would have had it acknowledged.

**Fix.** An answer to an offer carries the receiver's retention. The sender uploads no older record, and waits for no acknowledgement of one.
An age for each record in the offer, as the report suggested, does not fit the datagram.

**Test.** `a_rolling_restart_that_lowers_the_retention_copies_no_expired_record`.

**Cost.** While retentions differ, a drain may leave a record without a copy once it is older than the retention of the servers that stay.
A sender of `c8de75d` ignores the field, so lower the retention after an upgrade, not with it.
