# `framelog status` contradicted `/readyz`

**Found by** a model tester of operations: with a full disk, `/readyz` gave 503 and the command said "is ready", in 10 of 10 samples.

**Cause.** `/v1/status` reported one of the three conditions of readiness, for one thread.

**Fix.** Both endpoints call `ApiState::check_readiness`. That costs one snapshot of each thread per request.

**Test.** `the_status_of_a_server_whose_wal_hangs_agrees_with_readyz`. The script and its control hold.
Two process tests had used the field to mean "has joined, but may lack copies". They now read the member list.
