# The longest retention hid every result

**Found** by a tester: with `--retention-s 4294967295`, a result gave 503 from 5 s after its end.

**Cause.** A holder publishes its record's lifetime, which is 5 s longer than the retention, and so wrapped around in 32 bits.

**Fix.** It saturates, as its receiver already did.

**Test.** `results_are_served_with_the_longest_retention` failed before.
