# `/healthz` failed during a healthy drain

**Found by** a tester of operations, with three threads of which one stayed for redirects.

**Cause.** An event loop returns when its own drain is over, and the HTTP server could not tell that from a stuck one. It also sent it API requests.

**Fix.** A thread whose command channel is closed fails only `/readyz`. Requests, and downloads in progress, go to the others. A thread that fails ends the server anyway.

**Test.** `a_drained_thread_fails_only_readiness_and_gets_no_requests`. **Cost.** `/metrics` omits a thread that has finished.
