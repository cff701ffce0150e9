# A server that could send but not receive stayed healthy

**Found** by a tester on real processes: `core-one-way-server-stays-healthy`.

**Symptom.** A firewall dropped all UDP to one voter. It kept its vote beside a free server, and no starting server became ready.

**Cause.** Its reports still arrived, so it was running and owed a survey that it never heard of. It called itself impaired only after *receiving* a hint from another server.

**Fix.** After 4 s without an answer, a server sends the leader `FindLeader` in place of its reports. It is then listed as down like any silent server, and the leader's hint resumes the reports. That deletes the rule about hints.
Reporting it as impaired would have moved the vote, but left readiness waiting for its survey.

**Cost.** A voter that misses only the leader's datagrams loses its vote after about 8 s, where it was 4 to 5 s, and is listed as down.

**Test.** `a_voter_that_receives_nothing_loses_its_vote_and_keeps_no_server_unready`.
