# Each wait in drains and readiness

From reading the code. `/readyz` names the current wait, and the log repeats it every 10 s. A drain logs its remainder every 10 s and in its error.

| Readiness waits for | It ends |
|---|---|
| The WAL's replay, or a sync | With the disk |
| Enough running servers | When they start; the log names the seeds and the advertised peer address |
| Most servers of the member file. Exactly half is too few, or both halves of a partition would be ready | When they start, or by a restart after 10 minutes |
| A third server, on a new disk | When one starts |
| Equal member lists, and the directory | By gossip, and the rounds' own timeouts |
| A node's confirmation | Directly or through a third node, or when gossip lists it as down |
| Copies of rooms and replays, and a room's third zone | By repair. Without capacity, or with a hung disk on one of three servers, it needs an operator: the next step of a deploy would be unsafe |
| A client of an ended room | 22 s after its last progress |
| A room without a leader whose nodes all answer | By its recovery, a search that finds its replay, or its deletion after 15 minutes |
| A room without a leader that has a silent node | For a disk that kept its log, after 5 or 60 s. Otherwise when that server starts, with any disk |

| A drain waits for | It ends |
|---|---|
| The boot record, live rooms, replays, directory records | By acknowledgements, or with status 2 after `drain-timeout-s` without progress |
| A server that stays | With status 2 after 1 s |
| A room without a leader | As for live rooms; the error names the room |
| Redirects | 21 s after the last move |
| A client of an ended room that no staying server holds | 22 s after its last progress. A slow download can take longer than the supervisor allows |
| A stuck event loop | With status 2, 1 s after `drain-timeout-s` |

**Not fixed.** A lone log whose voter has no date recovers only when a client asks ([lone logs](../recovery/lone-logs.md)). No running server can tell it from a room that ended long ago.
Until it is given up after 15 minutes, it fails a drain, and keeps a member with an empty disk unready.

## Seeds that had failed on such waits

All pass now, but later changes alter a seed's course, so that does not show that their causes are gone. Three still fail on `c8de75d`, and their traces show:

| Seed | Cause | Directed test |
|---|---|---|
| 9058357 | One of three servers drained while rooms were created, and [took a replica of each](ops-drain-never-ends-on-three-servers.md) | `one_of_three_servers_drains_while_rooms_are_created` |
| 9057361 | Two voters of ended rooms drained within a second, which [left them without a majority](ops-scale-in-strands-ended-room.md). The peers withheld their confirmations for 20 s. The trace does not name the wait of the last 10 s; the node had got only entry 0 of such a room | Those of that fix |
| 9048775, a slow creation | A key was retried 3.6 s after a power loss, with the link between two of its room's servers cut. That release relays no control message, which is inferred to be the cause | `a_link_that_is_lost_soon_after_a_power_loss_delays_no_retry_by_a_second` fails if relaying is disabled |

9104460, 9003716, 5949748, 8043432, 4201794 and 2369156 pass on `c8de75d` too, so they stay undiagnosed.
