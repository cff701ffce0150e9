# Repeated cuts came within 20 ms of the stall limit

**Found by** the promise check, whose case `repeated-cuts` stalled for 262 to 281 ms on real processes.

**Cause.** The same cuts on virtual time stall for 148 ms, and for up to 269 ms once players also disconnect. The cuts raise the suspicion timeout to 120 ms. A frame's wait for
an absent player is sized so that a failover at its end finishes after 270 ms, and with 90 cuts one meets that end. So 30 ms remained, on links that had just shown far longer silences.

**Fix.** The estimate of a failover adds half of the timeout's excess over 50 ms. Six simulated seeds went from 227 to 269 ms, to 220 to 253 ms. One run of the promise check then had 235 ms.

**Cost.** For up to a minute after repeated silences, a frame waits up to 35 ms less for a late input.

**Test.** `the_failover_estimate_has_a_margin_after_repeated_silences`.
