# New rooms named removed servers, and readiness ignored them

**Found by** a model tester of operations. After a scale-in from nine servers to three, rooms created while one was down named a
removed server as their third. The restarted server was ready without them, and the next restart lost 60 of 60.

**Cause, fix and test** are those of [removed threads](ops-ready-before-removed-threads-are-replaced.md): readiness now waits until the
stopped voter is replaced. A better choice of the third member would have covered only this trigger. The script loses 0 of 60 rooms, in one run.
