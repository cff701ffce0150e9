# Three quick replacements counted as a mass failure

**Found by** a model tester of operations, who attacked [the longer wait for failed servers](../registry/keys-outlast-long-outages.md).

**Symptom.** Three of nine servers were killed 4 s apart, each after a replacement with a new id was ready. 5 of 24 new keys then kept getting 503. Before that change they worked after 67 s.
Two separate crashes on c8de75d, with a rolling upgrade within 60 s, had the same effect.

| Cause | Fix | Test in `lost_keys.rs` |
|---|---|---|
| A failure counted for 10 s after its detection, whatever had been repaired | Three failures count only if neither later server has confirmed its publications without the first, at least 2 s after that was listed as down. By then its lease has ended. Nodes ask for this only while a second server is suspected or down | `three_quick_replacements_refuse_no_key` |
| A new server cannot tell its first start from the loss of its disk. It took any two failures near its start for a mass failure, and later runs inherited that | It reports that it does not know, and stops waiting once no node that knows still waits | `two_failures_just_after_a_scale_out_refuse_no_key` |
| A confirmation of c8de75d counted as one of a node that does not know | It counts as one that does | `two_crashes_before_an_upgrade_refuse_no_key` |

Each test fails without its fix, and the tester's script holds on real processes.

**What failed.** The tester suggested ending a failure once a whole round has finished without it. The second server is dead before it could confirm, so the rule compares pairs.
My first version used reports from before the second and third failure were detected, and `key_outages.rs` found second rooms at once. A report now counts only if it was requested after the failure.

**Cost.** One more round of confirmations beside a second failure. During a mass failure, a node that has restarted sends up to 32 requests a second. While all the nodes that know run c8de75d, a key is awaited only as long as that release does.
Three servers that die within about 7 s are still a mass failure.

## A second room that the new test found

A server was cut off, and the majority stopped waiting for it. Two more joined it 12 s later, and bound a key with it as the third server. The majority saw only two failures, and made a second room.
An acceptor now counts as one of the three only if it has finished a round since it was last cut off. With seven servers the test passed anyway, because the first server's suspicions made the other two
start over. `a_server_that_was_cut_off_earlier_does_not_count_as_the_third_with_a_binding` has 45, and fails without the fix. **Cost:** one more round trip in a creation whose third owner has just started.
