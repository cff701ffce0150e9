# A late load generator excused a freeze of any length

**Found** by a reviewer on twelve machines: a run with a stall of 42.6 s reported a `clean_match_share` of 0.886, and put 10.5 of its 10.6 million frozen ticks down to the load generator.

**Cause.** One datagram that left 12 ms late, anywhere in a freeze or in the prediction window before it, excused the whole freeze. On a shared machine every long freeze has one.

**Fix.** The generator's greatest lateness in that time excuses as many ticks, and the rest of the freeze gets its usual cause.
The recorder also merged overlapping delays, so a generator that was always 15 ms late would have had one delay as long as the run. It now keeps the longest of each 12 ms.

**Not chosen:** the sum of the delays. Two of them add up only if both hit one input's path, which the record does not show. So the share can now err on the low side.

**Cost.** Each `clean_match_share` that was measured on real processes before this change is too high, and cannot be compared with a later one. Simulated ones are unchanged.

**Test.** `a_load_generator_excuses_no_more_of_a_freeze_than_its_greatest_lateness`.
