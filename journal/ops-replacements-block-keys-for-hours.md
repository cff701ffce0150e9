# Three quick replacements count as a mass failure

**Found by** a model tester of operations, who attacked [the longer wait for failed servers](keys-outlast-long-outages.md). **Open.**

**Symptom.** Three of nine servers were killed 4 s apart, each after a replacement with a new id was ready. 5 of 24 new keys then kept getting 503. Before that change they worked after 67 s.
Two separate crashes on c8de75d, with a rolling upgrade within 60 s, have the same effect.

**Cause.** A failure counts as recent for 10 s after its detection, whatever has been repaired. The `members` file of c8de75d does not say that this time had passed.

**Not attempted,** for lack of time. A failure could stop counting once all running nodes have confirmed without that node. The answer is safe, and ends when the lost ids run again.

**Test.** `known_issue_three_quick_replacements_refuse_no_key`. The upgrade has no test.
