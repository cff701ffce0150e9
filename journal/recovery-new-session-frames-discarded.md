# A recovery discarded the frames of a newer session

**Found.** A model tester of recovery had a second device play while the first sessions were offline. Those then vouched for a short log.

**Cause.** Reports of sessions that the log did not name were dropped.

**Fix.** A mismatch from any session that the log does not refuse blocks a recovery from two servers, which waits 750 ms for one. If the newer session
is unreachable, the loss remains: `known_issue_an_offline_newer_session_keeps_its_confirmed_frames`. Closing that means giving up either that recovery
or a lone relaunch with a server down.

**Test.** `a_connected_newer_session_keeps_its_confirmed_frames` failed before. The script passes, with and without `--control`.

**Cost.** A recovery from two servers takes up to 750 ms longer.
