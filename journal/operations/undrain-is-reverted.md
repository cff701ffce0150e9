# A drain fails with 503 although it worked, and then reverts an undrain

The lead saw both while repeating `server drain 4` through server 1 and `server undrain 4` through server 4, on four idle servers. In a repetition, the ninth cycle showed both at once.

| Time | Server 4 |
|---|---|
| 43.643 | Begins to drain |
| 43.748 | Has drained. Its threads have ended, so it answers no peer. |
| 44.2 | (Server 1 answers 503, "server 4 did not answer") |
| 44.278 | Is undrained, and starts again |
| 44.385 | "a drain is requested through the API", with no request outstanding |

**The 503.** The handler repeats its request every 50 ms until the server is listed as draining. An idle server completes its drain in about 100 ms, so one repetition can get no answer.
Now only an unanswered first request is an error. After a later one the handler reads the list of servers, and sends the request no more, since it could reach a new run.

**The second drain.** The unanswered repetition stayed among the link's unconfirmed messages, which the transport sends again when another boot appears at the address. A retransmission within the operation's 500 ms does the same.
The request now names the boot that it is for, and any other ignores it. Dropping the repeated messages instead would have left the retransmissions, and would slow every restart. This changes the servers' wire.

Tests: `a_drain_request_applies_only_to_the_run_that_it_was_sent_to` and `a_drain_succeeds_if_the_server_completes_it_between_two_polls`.
