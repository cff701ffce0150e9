# The timers and bounded lists that delete, forget or conclude

A model's reading of the constants in `replication`, `node`, `room-store` and `replica-manager`, after [two timers had deleted intact logs](timers-deleted-intact-logs.md).
Timers that only repeat, start or delay work are left out, and so are the waits of drains and readiness. [The places that delete stored data](deletions.md) have a list of their own.

| Limit | What happens | What proves it safe |
|---|---|---|
| `TOMBSTONE_LIFETIME_US`, 30 minutes | A tombstone is deleted | The [watermark](../recovery/admission-times.md) replaces it. The `expiry_` models delete at any step |
| The same | Its retired history files are deleted | Every successor runs or has departed, and none reports that it depends on them. **Not proven:** a successor that runs and is silent for 2.5 s counts as not depending |
| `ENDED_ROOM_LIFETIME_US`, `MAX_ENDED_ROOM_LIFETIME_US`, `READER_REPORT_TIMEOUT_US` | An ended room's log is discarded | Its record is stored here and on a second node, or has expired. A late reader is refused |
| The retention, at least `MIN_LOST_LOG_LIFETIME_US` | A lost match's log is discarded | All members have answered, the loss has been reported, and its retention has ended |
| `EMPTY_REPLICA_LIFETIME_US`, 60 s | A replica without entries retires | It has no frame, and its tombstone keeps its ballot and floor |
| `SEARCH_INTERVAL_US`, 3 s | A log without a leader is discarded | The timer only starts a search. A stored result, the registry's "closed" or the other members' own boots decide. It is as right as the registry |
| `RECEIPT_WAIT_US`, `MAX_REJOIN_DELAY_US` | A recovery by all stops waiting for players and notices | With one damaged disk neither is needed. With two undetected ones, **nothing:** the fault model lists that case |
| Promise, campaign and quorum-loss timeouts | A rival may campaign, or a leader steps down | Ballots decide. The models expire timers at any step |
| `DISK_BOOT_COUNT`, 128 | A WAL forgets a boot | That disk then counts as no log for the voter, which can only pause a room. **Not proven:** its watermark no longer vetoes a recovery in which one of the other two logs is an undetected backup |
| `MAX_NODE_COUNT` former members, 64 | The oldest is no longer told of its removal after a restart | It keeps its tombstone or watermark. It matters only if all three members of that configuration have damaged disks |
| `MAX_ANSWER_COUNT`, 8 | A further answer is dropped | A missing member prevents a recovery by all and a verdict. A majority needs no further answer |
| `MAX_HELD_COUNT`, `MAX_UNACKNOWLEDGED_COUNT`, `MAX_REORDERING_COUNT` | An append or a batch is forgotten | That equals a lost datagram |
| `MAX_ATTACHMENT_COUNT`, 8,192 | The oldest attachment is dropped | Attachments are no entries, so no frame is affected |
| `MAX_REQUEST_COUNT`, 8 | A repair gives up a source | Silence is recorded apart from a refusal, and only refusals by all make a prefix unavailable |
| `LOCATION_LIFETIME_US`, `SEARCH_LIFETIME_US` | A search's outcome is forgotten | The next hello searches again |
| `MIN_TIMEOUT_US` of an offline node | Archiving a removed thread's rooms fails | The start fails, and deletes nothing |

The same for `cluster`, `metadata`, `archive` and `marker`. It is a reading of their constants, and of the code for the registry's rooms, results and losses:

| Limit | What happens | What proves it safe |
|---|---|---|
| `BLOCK_LIFETIME_S`, 60 s | Unregistered ids close | The log orders that with each registration, and only a registered room gets tokens |
| The retention, `KEY_RETENTION_S` | A result's row or a key is deleted | The registry's clock never runs fast. A holder deletes only on the answer "closed" |
| The retention, on a holder's clock | A partial replay is deleted, and so is a result on a server that cannot start for lack of space | That clock stops with the server. **Not proven** for the result: the registry may have been down meanwhile |
| The same | A pack whose index could not be read at the start is deleted | Peers restore its records. **Not proven:** it takes the server's `retention-s`, which may be lower than theirs |
| `RETRY_DELAY_S`, 5 s | The leader of a room without players asks to close its id | The registry refuses that for a registered or adopted room |
| `SEARCH_TIMEOUT_US`, `REMOVAL_LIFETIME_US`, `VERDICT_LIFETIME_US` | A search for lost rooms ends, or its verdict is dropped | Only a verdict of all members, or an answer from every thread, makes a room lost. That deletes nothing, and a result replaces it |
| `MAX_SUSPECT_COUNT`, 8,192 | A suspect is dropped | The next pass finds it again |
| `PUBLICATION_LIFETIME_S`, `MAX_HOLDER_COUNT` | The directory forgets a holder | Only the registry denies a room |
| `READ_TIMEOUT_US`, 1 s | An unchecked result is served without the registry | The result is right. It [may have expired](../results/expired-results-served-at-start.md) |
| `LOSS_TIMEOUT_US`, 60 s | A member is lost | A search still needs its answer. A sweep omits it only if the surviving log has that loss, and so its rooms |
| `ABSENCE_TIMEOUT_US`, 20 s | An absent holder of a record is replaced | It only adds a copy |
| `MAX_BOOT_COUNT` of a marker, 4,096 | An older disk is not recognized | It is unverified, like any after a reboot |
| `MAX_SURPLUS_LEFT_COUNT`, `MAX_MINORITY_US`, `MAX_SWEEP_COUNT`, the registry's `MAX_BOOT_COUNT` | Drained servers, a silent majority, old sweeps and old boots are forgotten | **Not examined** |

One deletion rests on no timer and no other copy: a start with fewer threads after a complete drain discards the logs that the removed threads had kept. The drain has declared them dispensable.
