# A better log that could not lead vetoed two successors

**Found by** a tester's script on real processes, `core-rebooted-server-vetoes-verified-pair`: 7 to 10 of 18 rooms stayed paused beside two connected, verified servers. Killing the third resumed them.

**Cause.** Any better log stopped a recovery, without a limit. The rebooted server had a few uncommitted entries more, and needed both others, of which it reached one.

**Fix.** Two voters or successors have every committed entry, which is why they may go on while the third is dead. So a candidate's better log now only defers them, for the campaign timeout that elections already use.
A recovery by all still needs the best log.

The veto stays for a leader, a tombstone, and a log whose commit length exceeds the majority's log. The last cannot happen with honest markers, so it costs nothing, and it stops two servers of which one has a wrong marker.

**Tests.** `a_better_log_that_cannot_lead_does_not_veto_two_successors` hung for its 10 s before. `a_log_with_further_committed_entries_vetoes_two_successors` guards the remaining veto.
