# `/readyz` succeeded by a timeout

**Found by** reading the code against the rule that a timer may end only in "unavailable", and by a review of weakened promises.

| Case | Cause | Fix |
|---|---|---|
| An empty disk beside a paused room | A room without a leader stopped counting after 5 or 60 s | It stops counting only if the starting node's answer shows that its disk kept all it had acknowledged, or the answers show that the log cannot recover. The 5 and 60 s remain as a minimum |
| A minority that restarts alone | The silent servers of the member file ceased to be voters after 10 minutes | They count for the whole run |
| An empty disk while two of three servers run | Two servers were exempt, so the next step of a deploy left one copy. The guarantee had been reworded to "every server is ready" | A server on a new disk that holds rooms or replays waits for a third. The guarantee has its old words again |

| Rejected on paper | Why |
|---|---|
| Wait for every paused room | After a power loss from which one server does not return, one absent player would keep every server out of the load balancer |
| Require a running majority of the voters | Three servers that are killed and replaced under new ids can be three of six voters |

**Tests.** `an_empty_disk_is_not_ready_while_a_paused_room_waits_for_another_server`, `an_empty_disk_is_not_ready_while_only_two_servers_run` and
`a_minority_that_restarts_alone_does_not_become_ready_by_waiting`. The first and the third were seen to fail before the fix.

**Cost.** These waits may need an operator, whom `/readyz` and the log tell what to do. If half of the servers never return from a full stop, the others stay
unready until they are restarted after 10 minutes. That restart is the only way to tell a dead majority from a cut-off one.

## A start among a running minority

Running servers that are cut off list the majority as failed, and a server that started among them believed it. With an empty disk it does not even hear of the failed ones, so
the check is at those that confirm: none does while the failed voters outnumber and outweigh the running ones. An equal number does not block, because three servers
that were replaced under new ids leave three of six. `a_server_that_starts_beside_a_running_minority_is_not_ready` failed before.

After most servers have died, a restart or a replacement is therefore unready for up to 10 minutes. The wait ends when they cease to be voters, for the reason that
[creation resumes then](../recovery/indistinguishable-executions.md): the survivors see the same silence whether the others are destroyed or cut off.
