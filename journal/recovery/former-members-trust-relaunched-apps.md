# Former members took a relaunched app as evidence that the room had not moved

**Found by** a model reviewer of the exclusions. **Partly open.**

**Symptom.** A room leaves three servers, which get disks from before the move and are cut off from the rest. Once any session of every token connected, they [ran a second history](recovery-former-members-resume-alone.md).
A relaunched app is the likely one to connect, because its token names those servers.

**Cause.** The wait for the cluster [applied only while a token was silent](recovery-three-intact-disks-wait-for-cluster.md). A session that has started since the move cannot object to it.

**Fix.** The wait is skipped only if every token has reported from the session that the log names.

**Test.** `former_members_wait_for_their_cluster_although_they_hear_a_relaunched_app` failed before.

**Cost.** If half of the servers do not return from a power loss, a room with a relaunched app or a player who was still joining stays paused too.

**Open.** The named sessions may all have been cut off since before the move (`known_issue_former_members_wait_for_their_cluster_although_their_last_session_confirms_them`).
Servers and players then see exactly a power loss from which half of the cluster has not returned. Waiting always closes it. That was the first version, and it lost those matches with three intact disks and all their players.
Demanding a lease as well would lose them after any outage of over 18 s, and would leave a move by quick drains open.
