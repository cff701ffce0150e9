# Promises and limits that the documents at `5a04d6c7` add to those of `54a09d53`

Model-labelled, by a tester who wrote none of the code. It extends the list of the promises of `54a09d53`, whose ids it cites. Sources are under `docs/`, except CHANGELOG.md and KNOWN_ISSUES.md.

## NR: registry, creation, feed, listing

- NR1 One request never creates two rooms, also without a key. 201 follows majority storage and the registry. (backend/rooms.md#retries, #create-a-room)
- NR2 A key returns the same room while it runs and for 5 minutes of its retention, through restarts, drains, partitions and new ids. A lost room's key gives 410. (backend/rooms.md#retries; CHANGELOG.md#fixed)
- NR3 Creation and 404s go on without an operator beside one sick or dead server, bad links, the loss of one of three zones, a restart of all servers, a rolling deploy with empty disks and new ids, and a scale-in. (reference/guarantees.md#the-backends-view)
- NR4 No frame, failover, recovery, repair or reconnect needs the registry. (reference/fault-model.md#what-needs-the-registry)
- NR5 The feed returns every *created* room at least once within its retention, as a result or in `lost_rooms`, on any server, also while others are down. A result outweighs a lost entry. (backend/results.md#the-result-feed)
- NR6 A room enters the feed a few ms after its end, or within 3 s if its leader fails; rooms that end without a registry leader enter afterwards. (same)
- NR7 `is_complete`: the cursor has returned every retained room that was in the feed at the request. `has_gap`: `lost_rooms`, an unread expired result, or a rebuild since the previous page. (same)
- NR8 A cursor has about 30 characters plus 13 per awaited result (at most 8,192); body 512 KiB; a silent server delays a page by at most 0.5 s. (same)
- NR9 A dead server fails no listing page. A room that matches throughout is in exactly one page; lost matches are not listed; 503 during a rebuild or import unless `allow_partial`. (backend/results.md#list-rooms)
- NR10 A result keeps the `retention-s` of its leader at its end; later changes do not affect it; time without a registry leader does not count. Expired rooms are not listed and do not return with a server. (backend/results.md#results-and-replays; CHANGELOG.md#fixed)
- NR11 `results expire` deletes results and replays of rooms that ended or were lost longer ago, on all servers, also stopped ones when they return. They leave feed and listing at once; unread ones set `has_gap`. (backend/results.md#expire-results)
- NR12 A room with nothing left gives 503 until every server has said so, drained or is forgotten; then it is lost, and in `lost_rooms` within about 15 s (a result: when a request first misses it). Silence never loses a match. (operate/storage.md#lost-matches)
- NR13 Every request for a lost room gives 410, except `partial-replay` (404 if no disk has frames), which stays for `retention-s`. (backend/results.md#lost-matches)
- NR14 Clusters never merge; servers that lost their disks join the running cluster; `bootstrap = never` founds none. The first start takes about 3 s after three servers and every seed. (reference/guarantees.md; operate/deploy.md#start-a-cluster)
- NR15 Every request is answered within 5 s, `forget` and `recover` within 55 s. Each 503 names the servers awaited and the command that helps. (reference/http-api.md#rules, #errors)

## NB: backend features

- NB1 A result has `players`, `created_at`, `started_at`, `ended_at`, `seat_quality`; they survive failovers and restarts, are equal on every server and in `replay inspect`. (backend/match-reports.md)
- NB2 `frames`, `missed_inputs` (late + absent) and `reconnects` are exact; the others lose at most 5 s. A backfill resets them; one token's seats have the same; waits after a failover count for nobody; no game can change another seat's figures. (backend/match-reports.md#seat-quality)
- NB3 The timeline works during and after the match, is accurate to about 100 ms, keeps 24 disconnects per player, 64 leader changes and pauses, 256 events, and counts the rest in `omitted_events`. (backend/match-reports.md#the-timeline)
- NB4 A verdict or pause that succeeded survives failovers and restarts; the requests can be repeated; they work with earlier clients. (backend/tournaments.md)
- NB5 A verdict ends a lobby, running or paused match as `completed`, and is the `outcome`. With a referee token the room awaits it 10 s (without leaderless time); later 409 `room_ended`; a different second one 409 `verdict_conflict`. `frame` is confirmed, or 0. (backend/tournaments.md#verdicts)
- NB6 A referee token permits only the verdict of its room. (same)
- NB7 After a pause's 200, no frame follows its `frame_count`; no seat expires; an absent player keeps the rest of its window; `pause_timeout_ms` does not apply; the game continues without a missed input; the next frame is due 200 ms after `resume`. (backend/tournaments.md#pauses)
- NB8 Pauses last one hour in total (409 `pause_limit`); kicks, backfills, the end and drains work in a pause; a lobby pause withholds frame 0; delayed spectators stop and keep their delay. Older games freeze, and get no event. (same)
- NB9 Segments (about 2 s) never change; every server gives the same bytes, through failovers and after the match, for the retention; the path opens only that room and delay; nothing within the delay is served; statuses and cache times as tabulated; 224 requests at once. (backend/audiences.md)
- NB10 Webhooks deliver `room.started` (always before the end), `room.ended` (about 1 s), `room.lost` and `feed.gap` at least once, signed (Standard Webhooks), with a stable `webhook-id`; non-2xx is retried; a namespace key limits the events. (backend/webhooks.md)
- NB11 `players` ids have 1-64 bytes, with `metadata` at most 576. A backfill can name new ones. (backend/rooms.md#create-a-room; backend/matches.md#backfills)
- NB12 A silent quit on a clean link, or a lag switch, delays the others 60 ms, not 200. (backend/rooms.md; CHANGELOG.md#fixed)

## NC: clients

- NC1 Offline play has the same loop, presses, delay, commands, ready signal, outcomes and limits; never rolls back; pauses; `export_replay` gives a valid replay. (game/matches.md#offline-play)
- NC2 Native games fall back to WebSocket with TLS after 250 ms without an answer, and return to UDP after 2 s; handshakes end after 5 s. (game/connections.md#networks-without-udp; CHANGELOG.md#fixed)
- NC3 With a second path, the loss of either network freezes no frame. (game/connections.md#a-second-path)
- NC4 A player keeps its stream while any path works: copied datagrams get only a challenge; clients leave a dead NAT flow or WebTransport. (CHANGELOG.md#fixed; reference/guarantees.md#hostile-input)
- NC5 Region probes need no token, take 20 pings, and block at most 0.9 s beyond lookups. (game/connections.md#choosing-a-region)
- NC6 Desync dumps keep the last 320 states (32 MiB), and a desync's for good; `desync diff` and `extract` read them. (game/desyncs.md#find-the-bytes-that-differ)
- NC7 A replay seeks from 0 to its frame count by 2 s keyframes (512 KiB each, 64 MiB in all), without `ConfirmFrame` on the way. (game/replays.md#seeking)
- NC8 A replay session plays segments, and refuses a damaged, out-of-order or foreign one without a change. (game/replays.md#watch-a-live-room-over-http)
- NC9 Godot 4.3+: the node has failover, reconnects and the fallback; each started effect is confirmed or cancelled exactly once. (game/godot.md)
- NC10 Events `Unreachable` (2 s without an answer to a join), `Paused`, `Unpaused`; `get_tick_phase`. (CHANGELOG.md#added; game/loop.md)
- NC11 The 1,025th spectator gets `TooManySessions`; a delayed spectator gets no frame early after a restart. (CHANGELOG.md#fixed)

## NO: operator

- NO1 Named keys have scopes (`create`, `read`, `spectate`, `control`, `monitor`, `admin`); anything else gives 403. (operate/access.md#named-keys)
- NO2 A namespace's key has its own idempotency keys, listing and feed; any other room gives it 404. Only a key without a namespace can be `admin` or get a partial replay. (operate/access.md#namespaces)
- NO3 `max_live_rooms` is exact across servers (429 `quota_exceeded`); a repeated creation still returns its room. (same)
- NO4 With a certificate the API accepts only TLS, and `/metrics` needs `monitor`. (operate/access.md#tls)
- NO5 SIGHUP reloads keys, secrets and certificates from files and `--config`; a removed key is refused at once, on open connections too; after an error nothing changes and `framelog_reload_failed` is set; no match notices. (operate/access.md#reloads)
- NO6 Every `POST` but the feed's is in the audit log, with failures; logs hold no secrets. (operate/access.md#the-audit-log; operate/monitoring.md#logs)
- NO7 A server without `id` draws one and keeps it; a second running server with the same id is refused. (operate/autoscaling.md#ids)
- NO8 `/v1/capacity`: all `removable_server_ids` can go, and the others hold load and reserve; three servers and zones stay; nothing is removable beside a silent server. (operate/autoscaling.md#capacity)
- NO9 `server drain` refuses a needed server (409) unless forced; `drained` means that its disk can be destroyed; `undrain` restarts it in its process; `doctor` exits 1 with cause and fix. (operate/autoscaling.md#servers)
- NO10 A drain moves the registry vote too; any number may drain at once; exit 0 means a disposable disk; it exits 2 only once all others drain, have left or are lost. (operate/maintenance.md#drains)
- NO11 `server forget` and `recover --lost-servers` are refused while a named server answers; need no leader; end the 503s; a forgotten disk exits 2, and its id works with an empty one. A forgotten server counts as an answer in a room's recovery. (operate/maintenance.md#lost-servers; reference/fault-model.md#when-a-room-goes-on)
- NO12 A registry that lost most logs is rebuilt from the servers' rooms and results; `recover --discard-logs` forces that. (operate/maintenance.md#lost-servers)
- NO13 The full-stop upgrade keeps rooms, results, replays, keys, tokens and live matches; the import is automatic; a later old disk adds its unexpired results and running rooms; a stored cursor restarts at the oldest result, with a gap only if its last page is over a retention old. Any release's data opens. (operate/maintenance.md#upgrades; CHANGELOG.md#upgrade)
- NO14 With `archive-url`, a local copy expires only after its upload (about 1 s after the end); the API answers room, result, timeline and replay from the bucket, even after all disks are lost; a store outage gives 503 `archive_unavailable`, never 404, and stops no match; adding the option uploads what remains; `framelog_unexported_replays` 0 means that all disks can go; nothing is overwritten or deleted. (operate/object-store.md)
- NO15 The Helm chart scales and restarts without a lost match or replay; dashboard, runbook and 24 alerts. (operate/kubernetes.md; operate/runbook.md)
- NO16 A marker proves the last 4,096 starts (was 128). (operate/storage.md#restarts-and-the-disk-marker)
- NO17 An overloaded server sends frames in groups so that matches go on, and refuses new rooms (90%) and spectators. (operate/sizing.md#capacity)
- NO18 Measured: 540 rooms a core on sockets, 1,050 on AF_XDP; crash of 500 rooms: at most 263 ms. (README.md#measured)

## NL: new limits

- NL1 The registry (3, 5 or 9 voters) gives 503 in a minority; after a crash while one of three is being replaced or a zone has drained; and after reboots beside a dead voter (3 of 3, 5 of 5, 8 of 9). (reference/fault-model.md#what-needs-the-registry)
- NL2 After a rebuild, a room that no disk has gives 404 and its key makes a new room; an interrupted creation can leave a room without frames (`discarded`), or a key with 503; expired results can come back. (reference/fault-model.md#the-registry-and-the-cluster; backend/results.md#expire-results)
- NL3 Two registries or lost commits: all seeds empty and cut off without `bootstrap = never`; forgetting voters that run; most voters with undetected old disks; all voters rebooted with one old and one empty disk. (same; KNOWN_ISSUES.md)
- NL4 An empty server with another cluster's secret and seed joins that cluster. (same)
- NL5 A starting server is ready once others have been cut off from the registry for 4 s (was: 10 minutes). (same)
- NL6 `forget` and `recover` cannot be undone. The last three servers keep their votes. (operate/maintenance.md)
- NL7 Namespaces share capacity and retention; another namespace's expiry sets `has_gap`. (operate/access.md#namespaces)
- NL8 With a bucket, `retention-s` is at most a day; feed, listing, keys and segments cover only the retention; partial replays are not uploaded. (operate/object-store.md)
- NL9 A segment viewer starts at frame 0 and gets no events; after the match its delay follows wall clocks. (backend/audiences.md#limits)
- NL10 A webhook that is refused blocks those behind it; an outage must be shorter than the retention. (backend/webhooks.md)
- NL11 A secret from a flag, variable or `LoadCredential` changes only at a restart. (operate/access.md#reloads)
- NL12 Matches that began before 0.3.0 have null times and no `seat_quality`. (backend/match-reports.md)
- NL13 KNOWN_ISSUES.md: no guarantee holds where one of its entries applies.

## W: promises that have become weaker, or changed

- W1 (A9, A17, A19, O14) Creation without a key, 404s, the feed and the listing now need a majority of the registry's voters. A minority, or a majority of servers without most voters, gives 503; the feed formerly answered on any server. (CHANGELOG.md#breaking)
- W2 (O1, O2) The first start, and the upgrade, need every seed; a starting server is ready only with a registry leader. Of three servers, drain the next only after the previous is replaced. (same)
- W3 (O16) The upgrade from 54a09d53 is a second full stop, without downgrade. The documents describe only one from 0.2.0 (`96f8036`), and 54a09d53 has no row in the version table. (CHANGELOG.md)
- W4 (A17, A18) Stored cursors restart; `has_gap` is also set by a rebuild, a lost room or another namespace, so a prompt reader can get it. (backend/results.md)
- W5 (A11) Lowering `retention-s` frees nothing. Results from before the upgrade get the first start's value. (CHANGELOG.md#breaking)
- W6 (A1) `forget` and `recover` take up to 55 s. (O9) SIGHUP now reloads. (reference/http-api.md; operate/access.md)
- W7 (S16) An overloaded server refuses spectators below 1,024. (backend/matches.md#spectators)
- W8 (P1, P5) Progress excludes backend pauses; a referee token delays `Ended` by up to 10 s. (reference/guarantees.md#progress)
- W9 (P6, P7) Once a roommate is held up, most links are awaited only 60 ms, so links with spikes miss more inputs. 0.3.0 games freeze more on weak cellular links. (backend/rooms.md; KNOWN_ISSUES.md)
- W10 (B11, B14) At 150,000 rooms, starved machines stalled for a minute and 0.5% of the matches hung; `colocated-players` servers are suspected only after 120 ms. (README.md#measured; CHANGELOG.md#fixed)
- W11 (H4) "No frame changes" beside two damaged disks, the 750 ms of a player's proof and the reconnect bounds are unchanged. (reference/fault-model.md)
