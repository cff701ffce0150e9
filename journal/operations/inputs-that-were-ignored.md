# Inputs that were silently misread

Each of these fell back to a default, or became another value, and every server of a cluster shared the mistake.

**Padding.** `FRAMELOG_ZONE` from a CRLF file was a fourth zone: 9 of 30 rooms had two replicas in one real zone, and stalled at its loss (real processes).
Three options had been trimmed one by one. Now all flags, variables and strings of the file are trimmed before they are parsed. Clap has no hook
for that, so the binary rewrites its own variables before it starts a thread.

Trimming everything was nearly a data loss of its own: a server that had run with `data\r` would have started with an empty `data`. So a value that
names an existing file is left alone. Quotes, comments and placeholders are refused and not repaired, because `docker --env-file` and a shell
disagree on what they mean.

**Requests.** `?delay_ms=30000` gave a spectator the live match, and `?generation=5` kicked the player of generation 0. Reading the query as well
would have given each field two sources. A middleware refuses it instead, so a new route is covered without a change, and the test takes its routes from the OpenAPI document.
The same weakness was in the body of a `GET`, a repeated JSON field, and a repeated or misspelled `Idempotency-Key`.

**Loopback addresses.** Three hosts advertised 127.0.1.1, each received its own probe, and 0 of 20 players got a frame. A name that resolves to loopback is now refused, and
hosts with one literal loopback address report a duplicate. A more general rule failed: "two nodes that both receive datagrams for one address are duplicates" also marked the
rightful owner, because players still reach the real port of a server that restarts with a wrong `advertise`. Equal private addresses on several hosts, as on Docker's bridge, stay undetected.

**Alerts.** At Prometheus's default intervals, seven of the 15 alerts stayed silent in at least one of three cases: a scrape 45 s before each evaluation, a
counter that is above 0 at its first scrape, and one failed scrape in four. A wrong guess: a range of 5 minutes would fix the busy event loop. After a failed
scrape `rate` read 0.55 for a true 0.92, which restarted the alert's 10 minutes, so that rule averages `irate`.

**Agreement.** A result was `agreed` if every seat that was held had reported, even if that was one seat. It now needs a frame that two games reported.
`a_seat_that_was_never_claimed_is_not_silent_in_a_result` asserted the wrong answer for such a duel, and now expects `Unreported`.
