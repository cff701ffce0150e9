# An isolated server's first answer ended a relaunch into a healthy room

**Found by** a model tester of clients' records. 16 of 60 apps that started offline failed with `TimedOut` after about 4 s, while one server had been cut off from its peers for over 60 s.

**Cause.** A session trusts the shortest pause that the servers report, once they have had 3 s to answer. Time offline counted toward that, so the first answer decided.

**Fix.** A report counts only after 3 s of answers without a gap of over 1 s. Counting from the first answer alone would still fail a client that goes offline just after it.

**Test.** `a_reported_pause_ends_a_join_only_after_3_s_of_answers` failed before the fix.

**Cost.** A join into a lost room fails up to a round trip and 250 ms later.
