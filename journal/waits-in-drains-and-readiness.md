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

**Not fixed.** A lone log whose voter has no date recovers only when a client asks ([lone logs](lone-logs.md)). No running server can tell it from a room that ended long ago.
Until it is given up after 15 minutes, it fails a drain, and keeps a member with an empty disk unready.

Eight seeds that had failed on such waits now pass: 9057361, 9058357, 9104460, 9003716, 5949748, 8043432, 4201794 and 2369156. They were not diagnosed, and
later changes alter a seed's course, so that does not show that their causes are gone.
