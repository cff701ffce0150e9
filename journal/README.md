# Journal

Each file records one design decision, experiment, review or bug: the problem, the options with their numbers, and what failed.
An entry describes the code as it was then, and a later one may supersede it. The [manual](../README.md#documentation) describes the current release.
The [changelog](../CHANGELOG.md) maps the commits that entries name to versions.

## Read these first

| Subject | Entries |
|---|---|
| The log | [One log per room](failover/one-log-per-room.md), [one byte stream](performance/one-stream-for-log-wire-and-replay.md), [a node is a thread](performance/a-node-is-a-thread.md) |
| Frames | [The adaptive deadline](netcode/adaptive-deadline.md), [time sync](netcode/time-sync.md), [the reconnect window](seats/reconnect-window.md) |
| Failures | [What shortens a failover](failover/failover-levers.md), [a committed entry is final](recovery/committed-is-final.md), [the disk marker](recovery/disk-marker.md), [what no rule can close](recovery/indistinguishable-executions.md) |
| The cluster | [Creation through the registry](registry/creation-through-the-registry.md), [copysets](placement/copysets.md), [drains](operations/drains.md) |
| Cost | [The dense path](performance/dense-path.md), [AF_XDP](performance/af-xdp.md), [the shared WAL](storage/shared-wal.md), [where the time goes](scale/where-the-time-goes.md) |
| Tests | [The simulator](testing/simulator.md), [the checker](testing/checker.md), [planted bugs](testing/planted-bugs.md) |

<!-- `cargo xtask index-journal` generates the rest of this file. -->

## browsers

- [Browsers reach the UDP path through a gateway](browsers/browser-gateway.md)
- [A browser's handshakes on a slow link cost its seat](browsers/browser-handshakes-cost-the-seat.md)
- [A game with a loop of under 4 Hz was never relayed](browsers/clients-hidden-tab-is-never-relayed.md)
- [A hidden tab's last checksum and outcome came too late](browsers/clients-hidden-tab-loses-outcome.md)
- [A hidden tab's seat never expired](browsers/clients-hidden-tab-never-expires.md)
- [WebTransport queued frames on a lossy link](browsers/clients-webtransport-queues-frames-on-lossy-link.md)
- [Six faults of the demo page](browsers/demo-page-faults.md)
- [The demo page for a first-time user](browsers/demo-page.md)
- [Closing a browser session dropped its last acknowledgement](browsers/edge-browser-close-drops-last-acknowledgement.md)
- [The browser transport discarded most snapshot chunks](browsers/edge-browser-drops-snapshot-chunks.md)
- [Browsers lost their seats within the reconnect window](browsers/edge-browser-loses-seat-within-window.md)
- [A browser never joined at a round trip of 750 ms or more](browsers/edge-browser-never-joins-at-high-rtt.md)
- [Firefox returned up to 11 s late after the servers had been down](browsers/edge-firefox-backoff-delays-return.md)
- [A rolling restart stalled WebTransport players in Firefox](browsers/edge-firefox-stalls-after-restart.md)
- [The gateway kept QUIC connections without a token](browsers/edge-gateway-keeps-tokenless-quic.md)
- [Browser players hid a server that native players could not reach](browsers/edge-gateway-masks-unreachable-address.md)
- [With `--listen [::]` on a host without `::1`, the gateway served no browser](browsers/edge-gateway-needs-ipv6-loopback.md)
- [A spare WebSocket that started in an outage delayed the reconnection](browsers/edge-spare-websocket-blocks-reconnect.md)
- [A rolling restart stalled WebTransport players](browsers/edge-webtransport-stalls-after-restart.md)
- [A late request kept a connection without a token for 10 s](browsers/gateway-late-request-extends-timeout.md)
- [Native players without UDP](browsers/native-websocket.md)
- [A native game left a working WebSocket for throttled UDP](browsers/throttled-udp.md)
- [Browsers closed working WebTransports to followers](browsers/working-webtransport-is-closed.md)

## clients

- [Bevy: `Ended` came before `MatchSetup`](clients/bevy-ended-before-match-setup.md)
- [Bevy: wrong references and parents after a rollback](clients/bevy-entities-after-a-rollback.md)
- [A Bevy plugin on the snapshots of bevy_ggrs](clients/bevy-plugin.md)
- [A rollback did not shorten a reflected list](clients/bevy-reflected-lists.md)
- [A player who relaunched in a pause stayed `CatchingUp`](clients/caught-up-withheld-in-a-pause.md)
- [Bevy: the last frames never became final with sparse saving](clients/clients-bevy-last-frames-never-final.md)
- [Bevy: `MatchSetup` saw the previous match's frame count](clients/clients-bevy-stale-frame-count.md)
- [A game with a catch-up budget falls behind](clients/clients-budget-falls-behind.md)
- [`CaughtUp` is never reported](clients/clients-caught-up-never-reported.md)
- [A checkpoint directly after a snapshot did not match the game's state](clients/clients-checkpoint-after-a-snapshot.md)
- [`framelog cluster --api-key` panics](clients/clients-cluster-api-key-panics.md)
- [`Started` came twice, and an outcome after the end was accepted](clients/clients-events-around-the-end.md)
- [Requests before the metadata](clients/clients-frames-before-metadata.md)
- [`leave` is lost in a lag spike](clients/clients-leave-lost-in-lag-spike.md)
- [An outage raises the automatic input delay](clients/clients-outage-raises-input-delay.md)
- [The pause timeout counts a suspension](clients/clients-pause-timeout-counts-suspension.md)
- [Presses are lost at a low render rate](clients/clients-presses-lost-at-low-render-rate.md)
- [A native loop of 1 Hz fell behind for good above 60 kB/s](clients/clients-receive-buffer-overflows.md)
- [Repeats overflowed a narrow link](clients/clients-repeats-congest-narrow-link.md)
- [A resume from a checkpoint that has the end](clients/clients-resume-after-the-end-hangs.md)
- [A game that resumed at the last frame was named as silent](clients/clients-resume-at-last-frame-is-silent.md)
- [A player with a loop of 1 or 2 Hz fell behind without bound](clients/clients-slow-loop-falls-behind.md)
- [A snapshot download of over 15 s never ended](clients/clients-slow-snapshot-download-never-ends.md)
- [A checkpoint after the last frame, with sparse saving](clients/clients-sparse-checkpoint-wrong-frame.md)
- [A client gave up while two replicas could have served it](clients/clients-stream-stalls-on-small-mtu.md)
- [After a suspension, commands and outcomes waited for almost as long again](clients/clients-suspension-stalls-commands.md)
- [A synctest rolls back confirmed frames](clients/clients-synctest-rolls-back-confirmed-frames.md)
- [The C# client](clients/csharp-client.md)
- [Keeping the states of a desync](clients/desync-dumps.md)
- [The checker's repeated press in a match's first frames](clients/expired-press-in-the-first-frames.md)
- [Finding servers that have moved, and saying why not](clients/finding-moved-servers.md)
- [The Godot addon](clients/godot-addon.md)
- [An input delay that changes](clients/input-delay.md)
- [Joining from a snapshot](clients/joining-from-a-snapshot.md)
- [A game did not report its freeze, and jumped at the frame limit](clients/late-unsampled-cap-hides-freeze.md)
- [`leave` gave up during a pause, and the outcome was lost](clients/leave-gives-up-in-a-pause.md)
- [A player who is offline before a backend's pause times out](clients/offline-before-a-pause.md)
- [An outage in a backend's pause ended the session](clients/outage-in-a-pause-times-out.md)
- [Presses arrive exactly once](clients/presses.md)
- [Probing a region](clients/region-probe.md)
- [Segments for large audiences, and seeks](clients/segments.md)
- [A slow native loop reported its outcome too late](clients/slow-loop-reports-outcome-late.md)
- [Clients that wait for good](clients/stuck-clients.md)
- [A synctest refused every press after the 4,096th](clients/synctest-presses-overflow.md)

## failover

- [A preference returned rooms to a bypassed leader](failover/bypass-oscillates-with-preference.md)
- [A follower with one lossy link stopped relaying](failover/bypassing-follower-stops-relaying.md)
- [After a jump of the leader's clock, a player's new inputs had no effect for as long as the jump](failover/clock-jump-samples-inputs-ahead.md)
- [A leader behind a full queue stalled its rooms](failover/congested-leader.md)
- [A server with a congested path to its players kept its rooms](failover/congested-player-path.md)
- [Leadership rotated for as long as a player contacted every replica](failover/cut-off-reports-rotate-leadership.md)
- [A death during a catch-up stalled a player for over 300 ms](failover/death-during-a-catch-up.md)
- [A successor that discarded its inherited schedule stalled the room for 450 ms](failover/discarded-schedule-looks-like-a-pause.md)
- [Two pauses at once on noisy machines](failover/double-pauses.md)
- [Two leaders that deposed each other for ever](failover/duelling-leaders.md)
- [What shortens a failover](failover/failover-levers.md)
- [The failover stall under load](failover/failover-stall.md)
- [A leader whose links flap stalled its rooms for over a second](failover/flapping-leader-links.md)
- [A full thread needed 700 ms to leave its slow links](failover/full-thread-leaves-bad-links-late.md)
- [A heartbeat's echo underflowed](failover/heartbeat-echo-underflow.md)
- [Hiding a server's short pauses](failover/hiding-pauses.md)
- [A spectator's stall that was the wait for `RoomLost`](failover/late-notice-of-a-lost-match.md)
- [A jump of the leader's clock stalled its rooms for 450 ms](failover/leader-clock-jump.md)
- [Behind three one-way cuts, a room's leader changes about once a second](failover/leader-flaps-behind-one-way-links.md)
- [A leader that could only send was replaced 45 ms later than a dead one](failover/leader-that-cannot-receive.md)
- [A player got answers without entries until the next change of leader](failover/leader-with-a-followers-address.md)
- [A leader whose round trip stays under 30 ms keeps its rooms](failover/leader-with-a-small-delay-stays.md)
- [One log per room, and our own Raft](failover/one-log-per-room.md)
- [Players lost their seats at a follower that was cut off from the leader](failover/record-no-relay-from-cut-off-follower.md)
- [A player whom the leader still heard got no frame through a cut-off follower](failover/record-one-way-link-starves-player.md)
- [An optional move took the only replica that a player reached](failover/record-optional-move-strands-player.md)
- [Leadership oscillated between a preferred server and the one that players reached](failover/record-preferred-leader-oscillates.md)
- [A player could not join through a voter that never got the room](failover/record-room-created-during-link-fault.md)
- [A player oscillated between a relay and a leader whose large datagrams are dropped](failover/relay-oscillates-behind-a-small-mtu.md)
- [A reordered burst looked like heavy loss, and a drain never ended](failover/reordering-is-not-loss.md)
- [Repeated cuts came within 20 ms of the stall limit](failover/repeated-cuts-leave-no-margin.md)
- [The wait for resends added to a frame's wait](failover/resend-wait-adds-to-a-wait.md)
- [A server that kept falling silent kept its replicas](failover/short-silences.md)
- [A machine with colocated players that loses most of its CPU time](failover/slow-colocated-machines.md)
- [A leader with a slow disk and one lost link stalled its rooms](failover/slow-leader-with-a-lost-link.md)
- [Servers that are slower than their peers](failover/slow-servers.md)
- [A spectator waits for an acknowledgement that reached no replica](failover/stalls-acknowledgement-reaches-no-replica.md)
- [Stalls when a client's path changes](failover/stalls-changes-of-path.md)
- [The 300 ms limit in the seeds](failover/stalls-in-seeds.md)
- [Links that flap at the tick rate stall a room](failover/stalls-links-flap-at-the-tick-rate.md)
- [Stalls on paths that drop large datagrams](failover/stalls-size-limits.md)
- [Timeouts follow the round trip](failover/timeouts-from-round-trips.md)
- [Colocated players deposed a leader that only waited for their own link](failover/waiting-leader-looks-silent.md)
- [Waits that add up, and a verdict that outlived its cause](failover/waits-that-add-up.md)

## netcode

- [The adaptive deadline](netcode/adaptive-deadline.md)
- [A bound on a group and its wait, and on a turn](netcode/bounded-group-waits.md)
- [Catch-up and repeats on thin links](netcode/catch-up.md)
- [Long waits only for links that have earned them](netcode/earned-waits.md)
- [Even pacing and slow devices](netcode/even-pacing.md)
- [A failover throttles a catch-up](netcode/failover-throttles-catch-up.md)
- [Longer waits](netcode/longer-waits.md)
- [Loss recovery: selective repair, and repeats by measured loss](netcode/loss-recovery.md)
- [Random loss was taken for a queue, and turned the repeats off](netcode/loss-taken-for-a-queue.md)
- [Margin from missed inputs](netcode/margin-from-missed-inputs.md)
- [The margin outlives an overload](netcode/margin-outlives-an-overload.md)
- [A player's first 18 inputs were marked missed in a slow room with a low `max_wait_ms`](netcode/record-first-inputs-missed-at-low-tick-rate.md)
- [Seed 12005530: four inputs in a row were missed at 1 Hz](netcode/seed-misses-four-inputs.md)
- [Slow syncs freeze a mobile link with a short prediction window](netcode/slow-syncs-freeze-short-windows.md)
- [In a small reconnect storm, roommates wait the whole 200 ms](netcode/small-storm-delays-roommates.md)
- [Time sync: align on arrival](netcode/time-sync.md)
- [A validated path stays until another is validated](netcode/validated-paths.md)

## operations

- [A drain never gives up](operations/a-drain-never-gives-up.md)
- [Address families](operations/address-families.md)
- [Drains through the API](operations/autoscaling.md)
- [After an outage, a distant player's checksums stayed too late to count](operations/clients-checksum-backlog-never-drains.md)
- [A crashed server was listed as drained](operations/crashed-server-listed-as-drained.md)
- [What fleet simulations found](operations/deploys.md)
- [A drain after a crash during another drain exited with a needed vote](operations/drain-after-a-crash-during-a-drain.md)
- [A drain after another server's restart took every new room](operations/drain-after-a-restart-takes-new-rooms.md)
- [A drain just after a death exited with a needed vote](operations/drain-before-a-death-is-noticed.md)
- [A drain left a room with a voter that cannot store the prefix](operations/drain-keeps-a-failing-learner.md)
- [A draining server ignored a room that named it](operations/draining-node-ignores-its-room.md)
- [Drains exited with votes that the registry needed](operations/drains-exit-with-needed-votes.md)
- [A drain ends with acknowledgements](operations/drains.md)
- [A SIGTERM during the start was lost](operations/early-sigterm-is-lost.md)
- [An expired intermediate certificate was not reported](operations/expired-intermediate-is-silent.md)
- [One failed scrape fired alerts for old events](operations/failed-scrape-fires-old-alerts.md)
- [A server never exited after only its first thread had given up](operations/first-thread-exits-with-the-vote.md)
- [`"--api-key KEY"` as one argument printed the key](operations/flag-and-key-in-one-argument.md)
- [With `--io xdp`, a router failover stalled every player for up to 3 s](operations/fleet-xdp-stale-next-hop.md)
- [A reload ignored the gateway's new certificate paths, and hid its errors](operations/gateway-certificate-reloads.md)
- [The generated OpenAPI document](operations/generated-openapi.md)
- [The Helm chart](operations/helm-chart.md)
- [Accidents of the host](operations/host-accidents.md)
- [A file system that allocates inodes on demand counted as full](operations/inodes-on-demand-count-as-full.md)
- [Inputs that were silently misread](operations/inputs-that-were-ignored.md)
- [An error in the file of named keys logged the secret](operations/keys-file-error-logs-secret.md)
- [The limits that a server reads from its host](operations/limits-of-the-host.md)
- [Namespaces](operations/namespaces.md)
- [The container recipe formed no cluster behind NAT](operations/ops-container-recipe-forms-no-cluster.md)
- [A drain of one of three servers did not end while rooms were created](operations/ops-drain-never-ends-on-three-servers.md)
- [With a short retention, an ended room kept restarted servers unready](operations/ops-ended-room-keeps-cluster-unready.md)
- [An ended room that owed frames kept a returning zone unready](operations/ops-ended-room-keeps-zone-unready.md)
- [Removed threads counted as failed servers](operations/ops-fewer-threads-leave-failed-nodes.md)
- [After `threads` was lowered, a later restart brought expired rooms back](operations/ops-fewer-threads-revive-expired-rooms.md)
- [Tokens named only ports that fewer threads had closed](operations/ops-fewer-threads-strand-players.md)
- [A returning server kept finished matches as paused rooms](operations/ops-finished-rooms-block-drain.md)
- [Two full servers of three answered `too_few_servers`](operations/ops-full-cluster-reports-too-few-servers.md)
- [A power loss right after a scale-in forgets the handover](operations/ops-full-stop-forgets-scale-in.md)
- [`/healthz` failed during a healthy drain](operations/ops-healthz-fails-during-drain.md)
- [`/healthz` failed while a large archive was read](operations/ops-healthz-fails-during-long-start.md)
- [One hung disk slowed replay downloads on healthy servers](operations/ops-hung-disk-slows-replays.md)
- [With a long retention, every room stalled for half a second](operations/ops-large-archive-stalls-rooms.md)
- [With large replays, a healthy drain failed for lack of progress](operations/ops-large-replays-fail-drain.md)
- [A drain that left one server counted as a failure](operations/ops-last-peer-drain-blocks-listing.md)
- [A listing omitted most rooms while others expired](operations/ops-listing-truncated-by-expiry.md)
- [One lost match kept all its servers unready](operations/ops-lost-room-keeps-servers-unready.md)
- [Replacing servers with low disks lost every result that they had not stored](operations/ops-low-disk-deploy-loses-results.md)
- [The only server of a zone was never ready with a low disk](operations/ops-low-disk-zone-never-ready.md)
- [Expired rooms gave 503 after the retention was lowered](operations/ops-lower-retention-gives-503.md)
- [A new reader got `has_gap` if a server missed its first page](operations/ops-new-reader-false-gap.md)
- [New rooms named removed servers, and readiness ignored them](operations/ops-new-rooms-name-removed-servers.md)
- [A scale-in and a deploy left replicas of ended rooms paused](operations/ops-partial-ended-replica-never-retired.md)
- [A power loss soon after two replacements blocked every key](operations/ops-power-loss-blocks-keys-for-hours.md)
- [Ready before the copies of a removed node were replaced](operations/ops-ready-before-removed-threads-are-replaced.md)
- [Every server was ready while replays had one copy](operations/ops-ready-while-replays-have-one-copy.md)
- [A returning zone was ready while rooms had two replicas in another](operations/ops-ready-while-rooms-share-a-zone.md)
- [A removed server stopped redirecting before a long reconnect window had passed](operations/ops-redirects-end-before-long-window.md)
- [A lost server stayed lost after its replacement with fewer threads had drained](operations/ops-replacement-with-fewer-threads-stays-lost.md)
- [Three quick replacements counted as a mass failure](operations/ops-replacements-block-keys-for-hours.md)
- [Lowering and restoring `threads` refused absent players](operations/ops-restored-threads-refuse-absent-players.md)
- [A returning server turned expired rooms into paused ones](operations/ops-returning-server-expired-rooms.md)
- [A server that returned with its disk revived removed servers](operations/ops-returning-server-revives-removed-members.md)
- [A crash during a rotation of the secret stalled WebTransport players](operations/ops-rotation-stalls-webtransport.md)
- [A scale-in left an ended room without a majority, and no server became ready](operations/ops-scale-in-strands-ended-room.md)
- [No exit on SIGTERM after a start on a full disk](operations/ops-sigterm-ignored-after-start-on-full-disk.md)
- [Slow disks in one zone kept a restarted server of another unready](operations/ops-slow-disk-keeps-other-server-unready.md)
- [With slow disks in one zone, a deploy by zone lost matches](operations/ops-slow-zone-deploy-loses-matches.md)
- [On a full disk, a new or old data directory ended the server](operations/ops-start-on-full-disk-exits.md)
- [`framelog status` contradicted `/readyz`](operations/ops-status-ignores-readiness.md)
- [A retention that was lowered and restored hid a gap](operations/ops-temporary-retention-hides-gap.md)
- [An unreadable `members` file prevented every start](operations/ops-unreadable-member-file-stops-start.md)
- [A server that was not yet ready could not drain](operations/ops-unready-server-cannot-drain.md)
- [An upgrade that began with the seeds' zone split the cluster](operations/ops-upgrade-by-zone-splits-cluster.md)
- [An upgrade skipped replays at the limit of open files](operations/ops-upgrade-skips-replays-at-file-limit.md)
- [An upgrade from c8de75d that kills and wipes one zone at a time loses matches](operations/ops-upgrade-zone-wipe-loses-rooms.md)
- [A zone's outage filled the other disks with third copies, and creation stopped](operations/ops-zone-outage-fills-disks.md)
- [Seeds with empty disks formed a second cluster](operations/ops-zone-restart-splits-cluster.md)
- [A cheaper passphrase invalidated the tokens of `54a09d53`](operations/passphrase-cost-invalidates-tokens.md)
- [`/readyz` succeeded by a timeout](operations/readiness-by-timeout.md)
- [A server was listed as removable although its replicas fit nowhere](operations/removable-server-is-needed.md)
- [A rotation in an overridden source left the retired secret valid](operations/rotation-in-an-overridden-source.md)
- [Which signal may end a drain](operations/signals.md)
- [systemd gave up on a server after five starts](operations/systemd-start-limit.md)
- [A title with a token's syntax is a valid key](operations/title-line-is-a-key.md)
- [Two draining servers beside one that stays waited for each other](operations/two-of-three-drain.md)
- [A room that was never admitted blocks a drain](operations/unadmitted-room-blocks-drain.md)
- [An undrain ended a server that had a gateway](operations/undrain-exits-with-a-gateway.md)
- [A drain fails with 503 although it worked, and then reverts an undrain](operations/undrain-is-reverted.md)
- [Each wait in drains and readiness](operations/waits-in-drains-and-readiness.md)
- [What counts as a secret, and what a token tells about it](operations/what-counts-as-a-secret.md)

## performance

- [A node is a thread](performance/a-node-is-a-thread.md)
- [AF_XDP](performance/af-xdp.md)
- [Handles, and one acknowledgement for a batch](performance/append-batches.md)
- [Baseline](performance/baseline.md)
- [The side-by-side benchmark](performance/benchmark.md)
- [The cipher](performance/cipher.md)
- [The client's cost per frame](performance/client-cost.md)
- [A connection's state](performance/connection-state.md)
- [What the fixes since c8de75d cost](performance/cost-of-the-correctness-fixes.md)
- [The cost of a room-frame, second attempt](performance/cost-per-frame.md)
- [The cost targets](performance/cost-targets.md)
- [Deferred frames](performance/deferred-frames.md)
- [The dense path](performance/dense-path.md)
- [Fewer bytes to players](performance/downlink-bytes.md)
- [Ended rooms sustain a collapse](performance/ended-rooms-sustain-collapse.md)
- [A budget for ended rooms](performance/ended-rooms.md)
- [Fewer bytes to and from players](performance/fewer-bytes.md)
- [Fewer copysets save datagrams, and no CPU time that we could measure](performance/fewer-copysets.md)
- [What a flat profile still gave](performance/flat-profile.md)
- [The frame path](performance/frame-path.md)
- [Frames in pairs](performance/frames-in-pairs.md)
- [The gateway's cost, and the other paths that users call](performance/gateway-cost.md)
- [A pool of huge pages](performance/huge-page-pool.md)
- [The latency tail, and why threads scaled poorly](performance/latency-tail.md)
- [Less waiting between the last input and the send](performance/less-waiting.md)
- [Light players, and one visit for each room](performance/light-players.md)
- [The memory of 500 matches](performance/match-memory.md)
- [Memory under churn](performance/memory-under-churn.md)
- [One byte stream for the log, the wire and the replay](performance/one-stream-for-log-wire-and-replay.md)
- [Polling the queue, and the modes of AF_XDP](performance/polled-af-xdp.md)
- [Profile-guided builds of the server](performance/profile-guided-builds.md)
- [The cost of one entry](performance/replication-cost.md)
- [The socket path](performance/socket-path.md)
- [Measuring what 500 spectators cost the players](performance/spectator-cost.md)
- [A benchmark rig that charges each server for its own packets, and loses none](performance/switched-rig.md)

## placement

- [A move needs a witness](placement/a-move-needs-a-witness.md)
- [What admission charges](placement/admission-costs.md)
- [A restarted node was flooded by its own catch-up](placement/catch-up-flood.md)
- [Copysets are negotiated, and load is balanced twice](placement/copysets.md)
- [A server's death within 20 s of a zone's loss paused rooms](placement/death-after-zone-loss.md)
- [The default capacity after the loss of a zone](placement/default-capacity.md)
- [After a failover, a full cluster admitted rooms into its reserve](placement/failover-admits-rooms-into-the-reserve.md)
- [A smaller server lowered admission](placement/fleet-added-server-lowers-admission.md)
- [A distant zone lost all its replicas](placement/fleet-distant-zone-loses-all-replicas.md)
- [A drain long after three losses stopped all creation](placement/fleet-drain-after-losses-stops-creation.md)
- [A rolling restart of three servers halved admission](placement/fleet-drain-halves-admission.md)
- [Leads in the API and the fleet](placement/fleet-leads.md)
- [New rooms named two dead servers](placement/fleet-new-rooms-name-two-dead-servers.md)
- [One broken link kept a restarted server unready](placement/fleet-one-broken-link-blocks-readiness.md)
- [One player's routes marked five servers as unreachable](placement/fleet-one-player-marks-servers-unreachable.md)
- [Replaced servers removed the reserve](placement/fleet-replaced-servers-remove-reserve.md)
- [A zone's death blocks keys while another is redeployed under new ids](placement/fleet-zone-loss-in-redeploy-under-new-ids.md)
- [A second death paused a room for good, although two of its new voters ran](placement/joint-move-after-a-second-death.md)
- [Creations are refused after servers with much larger threads join a full cluster](placement/larger-threads-are-refused-rooms.md)
- [After a scale-in, the last replica of an ended room answered no late player](placement/last-replica-refuses-nobody.md)
- [Where a leader preference lives](placement/leader-preferences.md)
- [Admission by measured cost](placement/measured-admission.md)
- [Balancing and handovers by measured load](placement/measured-load.md)
- [A long full stop discarded a room's best log](placement/placement-missed-expiry-discards-best-log.md)
- [A second server's restart keeps a move from completing](placement/placement-restart-blocks-stable-move.md)
- [Relaunches beside a hung disk delay a move, and a second death pauses the room](placement/relaunch-beside-a-hung-disk-delays-move.md)
- [Requests across a broken link](placement/requests-across-a-broken-link.md)
- [What a forgotten server means to its rooms](placement/rooms-and-forgotten-servers.md)
- [A lobby with offline players takes 40 s to repair after a zone's loss](placement/rooms-lobby-repair-takes-40-s.md)
- [Rooms on three servers that players cannot reach](placement/rooms-on-unproven-addresses.md)
- [The cost of slow sends outlived them](placement/send-cost-never-recovers.md)
- [Suggestions made an empty peer look full](placement/silent-peers-look-full.md)
- [Rooms with a slow tick were admitted as nearly free](placement/slow-ticks-cost-datagrams.md)
- [A stalled server is not a full one](placement/stalls-are-not-capacity.md)
- [A starved server was admitted 32 rooms](placement/starved-server-admits-rooms.md)
- [Servers that players cannot reach](placement/unreachable-servers.md)
- [Waiting for a zone](placement/waiting-for-a-zone.md)

## recovery

- [A disk that returns after a run on its copy](recovery/a-disk-returns-after-its-copy.md)
- [An ended match ran again, because the deletion watermark had exceptions](recovery/admission-times.md)
- [The availability that recovery without witnesses gives up](recovery/availability-given-up.md)
- [A better log that could not lead vetoed two successors](recovery/better-log-vetoes-a-majority.md)
- [A spectator waited for ever for a lost prefix](recovery/client-spectator-waits-for-lost-prefix.md)
- [A committed entry is final](recovery/committed-is-final.md)
- [A wiped disk has a log only once its readmission has committed](recovery/committed-readmission.md)
- [Why the end takes two commits](recovery/confirmed-end.md)
- [Damaged disks: what was closed, and what stays open](recovery/damaged-disks-that-stay-open.md)
- [A marker in the host's memory](recovery/disk-marker.md)
- [A room of an earlier release forked beside a backup](recovery/earlier-release-forks-beside-a-backup.md)
- [An epoch that one old disk hides](recovery/forgotten-epochs.md)
- [Former members took a relaunched app as evidence that the room had not moved](recovery/former-members-trust-relaunched-apps.md)
- [Three seconds after a power loss were frame groups](recovery/groups-after-a-power-loss.md)
- [What no rule can close](recovery/indistinguishable-executions.md)
- [One log, and two disks that know nothing of the room](recovery/lone-logs.md)
- [A lost match ends explicitly](recovery/lost-rooms.md)
- [The marker vouched for copies of itself and of its disk](recovery/marker-vouches-for-copies.md)
- [A recovery waited for a removed thread or a drained server](recovery/members-that-never-answer.md)
- [A receipt did not stop a restored voter in a match that had recovered before](recovery/memory-snapshot-after-a-recovery.md)
- [A server that is restored from a memory snapshot](recovery/memory-snapshots.md)
- [Objections to a short log](recovery/objections-to-a-short-log.md)
- [Restarting with a disk that may be old](recovery/old-disks.md)
- [Known damage counted as a log](recovery/outdated-verdict-is-forgotten.md)
- [An objection could not be verified](recovery/receipts.md)
- [The room API reported frames and seats that a recovery discarded](recovery/record-api-view-discarded-by-recovery.md)
- [A recovery erased the frames of backfilled players](recovery/record-backfilled-player-loses-confirmed-frames.md)
- [A server that crashed soon after each start keeps a recovery from finishing](recovery/record-crash-loop-hangs-recovery.md)
- [A discarded last frame shortens a spectator's delay](recovery/record-discarded-end-shortens-delay.md)
- [Empty replicas counted as paused rooms](recovery/record-empty-replica-reports-paused-room.md)
- [Late players who lacked a few frames could not complete a recovery](recovery/record-entries-hide-promise-age.md)
- [A fast clock released a result that a recovery then discarded](recovery/record-fast-clock-discards-result.md)
- [After a recovery from two servers, the API's `frame_count` fell back to the checkpoint](recovery/record-frame-count-falls-after-restart.md)
- [A confirmed kick of the last player was undone](recovery/record-last-kick-undone-two-results.md)
- [A room that had waited 19 s in its lobby could not recover from two servers](recovery/record-lobby-expires-witness-lease.md)
- [A player who reached only one of two servers blocked their recovery](recovery/record-no-relay-in-two-server-recovery.md)
- [Two recoveries took the third server's promise from each other for ever](recovery/record-recovery-duel.md)
- [A player who was offline for 750 ms could not object to a short log](recovery/recovery-absent-player-loses-frames.md)
- [A backfilled player's objection was ignored](recovery/recovery-backfilled-objection-ignored.md)
- [A recovery with an absent player does not finish beside a degraded server](recovery/recovery-beside-a-degraded-server.md)
- [Followers discarded confirmed frames for a checkpoint](recovery/recovery-checkpoint-discards-confirmed-tail.md)
- [Clients of `c8de75d` vouched for short logs, and were not awaited](recovery/recovery-clients-without-leases.md)
- [One server that kept crashing or pausing kept a recovery waiting](recovery/recovery-crashing-coordinator-restarts-wait.md)
- [A departed player blocked a recovery](recovery/recovery-departed-player-blocks-recovery.md)
- [A discarded end became the result although the players were connected](recovery/recovery-discarded-end-returns.md)
- [A deposed leader answered 409 from an uncommitted entry](recovery/recovery-false-409-from-deposed-leader.md)
- [A recovery from two servers believes its witnesses](recovery/recovery-false-witness.md)
- [Three former members with old disks resumed behind a partition](recovery/recovery-former-members-resume-alone.md)
- [A log without frames is trusted once every token answers](recovery/recovery-full-lobby-loses-frames.md)
- [One invented history ended a match that three disks held](recovery/recovery-invented-history-ends-match.md)
- [Recovery is an election with another quorum](recovery/recovery-is-an-election.md)
- [A late receipt stopped a match that had already gone on](recovery/recovery-late-receipt-stops-roommates.md)
- [A player who returned within its window could not complete a recovery](recovery/recovery-lease-ends-within-window.md)
- [A recovery discarded the frames of a newer session](recovery/recovery-new-session-frames-discarded.md)
- [A verified objection was forgotten when another server coordinated](recovery/recovery-objection-lost-with-coordinator.md)
- [Under a leader of `c8de75d`, new followers refused no closed seat](recovery/recovery-old-leader-withholds-refusal.md)
- [A resumed follower refused a seated player](recovery/recovery-paused-replica-refuses-seated-player.md)
- [A step of a follower's clock withheld a result](recovery/recovery-peer-clock-step-withholds-result.md)
- [A relaunch just before a power loss blocks a recovery from two servers](recovery/recovery-relaunch-before-a-power-loss.md)
- [A served result was discarded](recovery/recovery-released-result-discarded.md)
- [Rival coordinators delay an ended room's result](recovery/recovery-rival-coordinators-delay-result.md)
- [A roommate that had read a short log counted as a copy of it](recovery/recovery-roommate-catch-up-forks-history.md)
- [The wait for an absent player timed out the connected ones](recovery/recovery-seat-wait-exceeds-pause-timeout.md)
- [Short logs that ended together were trusted after 750 ms](recovery/recovery-short-logs-end-together.md)
- [A recovery from two servers never ended with a slow witness](recovery/recovery-slow-witness-livelock.md)
- [Three intact disks and all their players waited for a lost half of the cluster](recovery/recovery-three-intact-disks-wait-for-cluster.md)
- [Three old disks resumed before a connected second device could object](recovery/recovery-three-old-disks-outrun-second-device.md)
- [The wait for players ran out while a connected player was not asked](recovery/recovery-unasked-player-uses-up-wait.md)
- [The wait for absent players starts again when two servers restart](recovery/recovery-wait-restarts.md)
- [A recovery waits 21 s although every player answers](recovery/recovery-waits-for-connected-players.md)
- [Recovery with markers, without witnesses](recovery/recovery-with-markers.md)
- [Four faults in the fix of copied markers](recovery/restored-markers-and-directories.md)
- [Resuming after a power loss of all servers](recovery/resuming-after-a-power-loss.md)
- [Another thread of the same server counted as a second clock](recovery/second-clock-on-the-same-server.md)
- [One watermark for everyone who is no witness](recovery/stable-prefix.md)
- [A new leader renewed no lease if its first three spans were lost](recovery/takeover-report-lost-behind-a-gap.md)
- [Two intact logs were reported as lost after 30 minutes](recovery/two-intact-logs-reported-lost.md)
- [An empty disk counted as a log for a voter with an unknown boot](recovery/unknown-boot-counts-empty-disk.md)
- [A deleted marker was silent, and an unopenable one stopped the start](recovery/unusable-markers.md)
- [The upgrade discarded the markers, and did not bar the earlier release](recovery/upgrade-discards-markers.md)
- [For 2 s after a long pause, no player was a current witness](recovery/witness-lease-after-a-long-pause.md)
- [A witness lease could outlive a release](recovery/witness-lease-outlives-a-release.md)
- [A witness lease did not expire while its device slept](recovery/witness-lease-stops-in-sleep.md)

## registry

- [The directory's voters change only by agreement](registry/agreed-voters.md)
- [A zone that restarted behind a partition was ready](registry/api-404-after-deploy-behind-partition.md)
- [Servers that were low on disk space did not store new members](registry/api-404-after-low-disk-restart.md)
- [A new room got 404 just after a server's start](registry/api-404-beside-displaced-owner.md)
- [The API took a restarted server for a voter, and reported an ended room as waiting](registry/api-counts-restarted-voter.md)
- [One empty disk beside an unreachable server or zone made a second room](registry/api-empty-disk-beside-lost-zone.md)
- [`POST …/end` ignores its body](registry/api-end-ignores-its-body.md)
- [The room API's `frame_count` decreased after a failover](registry/api-frame-count-falls-after-failover.md)
- [The room API reported discarded frames](registry/api-inspect-reports-discarded-frames.md)
- [Scopes, TLS and reloads](registry/api-keys-and-reloads.md)
- [Keys wait for a server that fails just after the others restart](registry/api-keys-wait-after-restart.md)
- [Both sides of a long partition went on alone](registry/api-long-partition-splits-keys.md)
- [An owner stored the winners of only 1,024 contested keys](registry/api-many-contested-keys.md)
- [Two servers that restarted together forgot the third](registry/api-restart-forgets-third-server.md)
- [An interrupted attempt's room blocked its key after a restart](registry/api-rival-room-blocks-key.md)
- [An incomplete drain cost a server its vote](registry/api-second-room-after-full-stop.md)
- [A key made a second room after its last, restarted holder had failed](registry/api-stalled-holder-hides-key.md)
- [An old and an empty disk among three rebooted voters denied rooms](registry/audits.md)
- [Creation, keys and 404s through the registry](registry/creation-through-the-registry.md)
- [When an owner may say "no such room"](registry/directory-confirmations.md)
- [A server that drained on one side and started on the other split the keys](registry/fleet-drain-across-partition-splits-keys.md)
- [A drained voter can revive an old list](registry/fleet-drained-spare-revives-old-list.md)
- [A drained zone outvotes the survivors](registry/fleet-drained-zone-outvotes-survivors.md)
- [With four servers, a brief outage let a zone's loss stop all keys](registry/fleet-fourth-voter-drop-stops-keys.md)
- [A gradual full stop left one voter](registry/fleet-full-stop-leaves-one-voter.md)
- [A partition that spread in steps split the keys](registry/fleet-gradual-partition-splits-keys.md)
- [Two badly linked servers stopped creation with a key](registry/fleet-known-2-two-servers-stop-keyed-creation.md)
- [Equal seeds were rejected as another cluster](registry/fleet-known-3-equal-seeds-rejected.md)
- [The majority denied rooms that drained or new servers had created](registry/fleet-minority-rooms-denied.md)
- [A new server joined the wrong cluster, or merged two](registry/fleet-new-server-merges-clusters.md)
- [An immediate replacement left a tie](registry/fleet-quick-replacement-leaves-tie.md)
- [A wiped server was ready without its vote](registry/fleet-ready-without-vote.md)
- [A reboot after a zone's loss blocked keys](registry/fleet-reboot-after-zone-loss-blocks-keys.md)
- [A replacement on the minority's side split the keys](registry/fleet-replacement-in-minority-splits-keys.md)
- [A restart makes a dead server count as a voter again](registry/fleet-restart-renews-dead-voter.md)
- [A replacement beside a restarted minority split the keys](registry/fleet-restarted-minority-splits-keys.md)
- [A server that changed sides twice split the keys](registry/fleet-returning-server-splits-keys.md)
- [A scale-in just after a zone's loss blocks new keys](registry/fleet-scale-in-after-zone-loss-blocks-keys.md)
- [A server that changed sides as voters expired split the keys](registry/fleet-side-change-at-voter-expiry-splits-keys.md)
- [Slow DNS admitted a foreign server](registry/fleet-slow-dns-admits-foreign-server.md)
- [After a gradual full stop, both sides of a partition had a majority](registry/fleet-sole-voter-splits-cluster.md)
- [Two owners that woke from a pause answered alone](registry/fleet-stale-owners-make-second-room.md)
- [A server that started as a partition began split the keys](registry/fleet-start-at-partition-splits-keys.md)
- [A zone's death during another's drain blocked keys](registry/fleet-zone-loss-in-deploy-blocks-keys.md)
- [Idempotency keys without a database](registry/idempotency.md)
- [A returning server lists expired rooms that were once paused](registry/keys-expired-rooms-listed-after-return.md)
- [A new cluster was absorbed by an old one](registry/keys-new-cluster-absorbed.md)
- [A timer gave a key a second room](registry/keys-outlast-long-outages.md)
- [A seed's replacement with a new id stays apart](registry/keys-replaced-seed-with-new-id.md)
- [A key made a second room if one of its paused room's servers ran with an empty disk](registry/keys-second-room-beside-wiped-replica.md)
- [A wiped seed merged two clusters](registry/keys-wiped-seed-merges-clusters.md)
- [A kept volume brought deleted results back](registry/late-disk-restores-deleted-results.md)
- [Founding a cluster once](registry/metadata-founding.md)
- [The `raft` crate over datagrams](registry/metadata-raft-adapter.md)
- [What the registry stores](registry/metadata-registry-state.md)
- [The metadata group's voters are runs, and a recovery starts an epoch](registry/metadata-runs-and-epochs.md)
- [A sweep trusts neither its member table nor its voters](registry/metadata-stale-sweeps.md)
- [An old disk made old failures new](registry/old-disk-revives-crashed-members.md)
- [A server that could send but not receive stayed healthy](registry/one-way-server-stays-healthy.md)
- [Who is at a peer address](registry/peer-identity.md)
- [Running the metadata group in the servers: links, readiness and drains](registry/readiness-by-survey.md)
- [A rebuild deleted results that no reader could get](registry/rebuild-deletes-unread-results.md)
- [A creation beside one lost link](registry/registry-behind-a-lost-link.md)
- [A leader behind a small MTU, and a distant learner](registry/registry-behind-a-small-mtu.md)
- [The registry answered through a relay that worked one way](registry/relay-that-works-one-way.md)
- [A lost room that ran again lost its key](registry/revived-room-loses-key.md)
- [Rooms without tokens in a rebuilt registry](registry/rooms-without-tokens-in-a-sweep.md)
- [Two failed holders were awaited for 10 s, where 60 s are promised](registry/second-room-after-two-failures-and-an-empty-disk.md)
- [Why a repeated request still made a second room](registry/second-rooms.md)
- [A replaced seed and two new servers stay a second cluster if a seed name does not resolve](registry/seeds-edited-list-stays-split.md)
- [A creation with a key is slow beside a sick server](registry/slow-creation-beside-a-sick-server.md)
- [A transfer to a dead follower stopped all commits](registry/transfer-to-a-dead-follower.md)
- [Two voters are left, one dies, and the third server returns](registry/two-voters-and-a-returning-third.md)
- [Keys in the archive, and denials without a timer](registry/unconfirmed-nodes.md)
- [An upgrade beside a dead seed ended every live match](registry/upgrade-beside-a-dead-seed.md)
- [Seeds with empty disks and another seed list formed a second cluster](registry/wiped-seeds-with-edited-list-split-cluster.md)
- [A room is withdrawn before it is discarded](registry/withdrawn-rooms.md)

## results

- [An expired room was archived again](results/api-expired-room-archived-again.md)
- [Expired rooms returned after a server restarted with an empty disk](results/api-expired-room-returns-on-empty-disk.md)
- [A reader that kept up got `has_gap` after a restart with an empty disk](results/api-feed-false-gap-after-empty-disk.md)
- [The feed dropped results without `has_gap`](results/api-feed-gap-not-reported.md)
- [A short page hid the gap behind it](results/api-feed-hides-gap-behind-younger-results.md)
- [The feed skipped results that were still retained](results/api-feed-skips-retained-results.md)
- [A replica deleted an ended room's log before its record was stored](results/api-low-disk-drops-unarchived-log.md)
- [A server with a lower retention copied expired records in a loop](results/api-lower-retention-copy-loop.md)
- [A server that missed a drain stopped the listing](results/api-missed-drain-blocks-listing.md)
- [All copies of a result ended up in one zone](results/archive-copies-collapse-into-one-zone.md)
- [A deleted clock file made a server refuse copies until its restart](results/archive-deleted-clock-file.md)
- [A drain counted a corrupt copy](results/archive-drain-counts-corrupt-copy.md)
- [Lowering `threads` hid ended rooms that were not yet archived](results/archive-fewer-threads-drop-unarchived-rooms.md)
- [Precedence of the options for secrets, and errors that printed them](results/archive-secret-options.md)
- [An upgrade from 402d2b3 forgot the keys of ended rooms](results/archive-upgrade-forgets-keys.md)
- [Rebuilding the archive](results/archive.md)
- [A line break in an `AWS_*` variable crashed every server](results/aws-variables-crash-all-servers.md)
- [Expired replays stay on a replaced disk for up to a second retention](results/copied-packs-keep-expired-results.md)
- [Copies that count](results/copies-that-count.md)
- [A corrupt replay is never repaired if its record has a fourth copy](results/corrupt-fourth-copy-stays.md)
- [A server that was down for over an hour turned expired rooms into paused ones](results/deleted-room-returns-with-a-crashed-server.md)
- [A replay from the bucket was cut off after 30 s](results/download-from-the-bucket-is-cut-off.md)
- [A 410 rested on a partial replay or a stale replica](results/evidence-for-a-loss.md)
- [A returning server served expired results](results/expired-results-served-at-start.md)
- [`results expire` leaves out outages](results/expiry-leaves-out-outages.md)
- [A backlog of exports never completed on a narrow link](results/export-backlog-never-completes.md)
- [An exported result was reported as lost](results/exported-result-reported-lost.md)
- [One start with a wrong wall clock set `has_gap` at the next full restart](results/feed-corrected-clock-false-gap.md)
- [A wall clock that was set back hid a gap](results/feed-gap-after-clock-step.md)
- [Restarts erased the evidence for `has_gap`](results/feed-gap-after-restarts.md)
- [A result expired behind a partition without `has_gap`](results/feed-gap-behind-partition.md)
- [A clock jump before a full restart set `has_gap`](results/feed-needless-gap-after-clock-jump.md)
- [A cursor of c8de75d got no `has_gap` after the upgrade](results/feed-old-cursor-hides-gap.md)
- [A stale disk in a sweep reported finished matches as lost](results/finished-matches-reported-lost.md)
- [Servers that had left filled the lists of a record's holders](results/full-holder-lists.md)
- [The key of a lost room gave 201](results/key-of-a-lost-room.md)
- [A verdict after the last frame was dated at that frame](results/late-verdict-is-misdated.md)
- [The longest retention hid every result](results/longest-retention-hides-results.md)
- [Match reports](results/match-reports.md)
- [Results and replays in an object store](results/object-store.md)
- [A pause was counted twice in the timeline](results/pause-counted-twice.md)
- [Refused creations were stored in the bucket as matches](results/refused-creations-are-exported.md)
- [The feed, the listing and lost rooms on the registry](results/registry-feed.md)
- [One relaunch counted as several reconnects](results/relaunch-counts-several-reconnects.md)
- [`framelog replay` reads a pipe or a device without a limit](results/replay-command-reads-streams-without-limit.md)
- [Keeping three copies of a replay](results/replay-copies.md)
- [One replay kept all servers unready](results/replay-without-a-copy-blocks-readiness.md)
- [Telling the backend of every ended match](results/result-feed.md)
- [A stall that ended with a change of leader was missing from the timeline](results/stall-missing-from-timeline.md)
- [An ended room stayed listed with `state: null` for 10 minutes](results/stalled-room-stays-listed.md)
- [`framelog_unexported_replays` was 0 although the bucket lacked results](results/unexported-results-on-a-full-disk.md)
- [A pack whose index could not be read was never deleted](results/unreadable-pack-index.md)
- [`framelog webhooks` refused a secret file with a byte order mark](results/webhook-secret-with-a-bom.md)
- [Webhooks](results/webhooks.md)

## reviews

- [The black-box scripts after the marker](reviews/black-box-scripts-after-the-marker.md)
- [Twenty-one contradictions in the documents of c8de75d](reviews/contradictions-in-the-documents.md)
- [Extra rooms and lost rooms in a rebuilt registry](reviews/extra-and-lost-rooms-in-a-sweep.md)
- [The checks after the last fix](reviews/final-checks.md)
- [The manual, by task](reviews/manual-by-task.md)
- [Five pages for users](reviews/manual.md)
- [Leads from earlier seeds that did not repeat](reviews/old-leads-that-did-not-repeat.md)
- [The independent promise check](reviews/promise-check.md)
- [Promises and limits that the documents at `5a04d6c7` add to those of `54a09d53`](reviews/promises-added-since-54a09d53.md)
- [What `402d2b3` does under the repaired checker](reviews/reference-402d2b3.md)
- [A test of the registry on real processes](reviews/registry-test.md)
- [An independent review of the log's rules](reviews/replication-review.md)
- [A review of checks that changed after they failed](reviews/review-of-changed-checks.md)
- [A review of the cost changes](reviews/review-of-cost-changes.md)
- [A review of commands, seats, snapshots, address families and the result feed](reviews/review-of-match-features.md)
- [A review of the stable prefix and the witness lease](reviews/review-of-recovery-rules.md)
- [A review of the changed rules of sweeps, foundings and room recovery](reviews/review-of-the-changed-registry-rules.md)
- [A review of the tests that changed with the registry and the earned waits](reviews/review-of-the-changed-tests.md)
- [A review of the exclusions and of changed checks](reviews/review-of-the-exclusions.md)
- [A review of the checks and promises that changed from 506e2db to deb259a](reviews/review-of-the-last-fixes.md)
- [A review of the fixes after 5b17358, and what has no test](reviews/review-of-the-later-fixes.md)
- [Review of the recovery with markers](reviews/review-of-the-marker-rules.md)
- [Review of the metadata group](reviews/review-of-the-metadata-group.md)
- [Review of the tests changed after `5a04d6c7`](reviews/review-of-the-tests-changed-after-5a04d6c7.md)
- [Review of the tests changed after `8eb0d658`](reviews/review-of-the-tests-changed-after-8eb0d658.md)
- [New simulator seeds after the speed changes](reviews/seeds-after-the-speed-changes.md)
- [20,000 untried seeds, and seven deep models](reviews/seeds-and-deep-models-of-the-loss-fixes.md)
- [28,000 untried seeds on 0.3.0](reviews/seeds-of-the-release.md)
- [The checks that had been weakened](reviews/stall-check-excused-every-room.md)
- [An independent test of the dense path, the pacing and the registry's changes](reviews/test-of-the-dense-path.md)
- [An independent test of the recovery with markers](reviews/test-of-the-new-recovery.md)
- [An independent test of release 0.3.0](reviews/test-of-the-release.md)
- [Two leads that break no promise](reviews/two-leads-on-copies-and-delays.md)

## scale

- [A day in half an hour](scale/a-day-in-half-an-hour.md)
- [1,000 single-core machines, of which 500 ran](scale/a-thousand-machines.md)
- [Larger batches before overload](scale/batches-before-overload.md)
- [Which reaction feeds a collapse](scale/bounded-reactions.md)
- [A large cluster's start congested itself](scale/cold-start-congestion.md)
- [400 servers on four CPUs](scale/cold-start-on-shared-cores.md)
- [Failovers of rooms with colocated players](scale/colocated-failovers.md)
- [The crash of a server with 500 rooms](scale/crash-of-a-full-server.md)
- [Back-pressure on creations](scale/creation-back-pressure.md)
- [Creation collapses at 21,400 rooms a second](scale/creation-collapse.md)
- [8,300 creations a second, and an election storm](scale/creation-rate.md)
- [Forming a large cluster](scale/forming-a-large-cluster.md)
- [Frames in groups under overload](scale/frame-groups.md)
- [Groups of frames started late behind a backlog](scale/groups-start-late-behind-a-backlog.md)
- [What grew with the cluster](scale/memory-and-cluster-size.md)
- [One slow machine among twelve](scale/one-slow-machine-of-twelve.md)
- [A congestion that sustained itself](scale/overload-cascade.md)
- [The overload cliff](scale/overload-cliff.md)
- [Moving rooms off an overloaded node, when all are overloaded](scale/overload-everywhere.md)
- [A scale-out stopped the event loops of busy servers](scale/readiness-requests-saturate-the-event-loop.md)
- [A region test with players on their server's machine](scale/region-test.md)
- [Runs with the players on other machines](scale/runs-with-remote-players.md)
- [Runs on separate machines](scale/separate-machines.md)
- [The simulated region before the registry](scale/simulated-region.md)
- [Why a fleet's peer datagrams were nearly empty](scale/small-batches.md)
- [Why rooms stalled at 300 servers](scale/stalls-at-scale.md)
- [The full size, a third time](scale/the-full-size-a-third-time.md)
- [Where the time goes in a region](scale/where-the-time-goes.md)

## seats

- [A backfill discarded checksums that were not yet compared](seats/backfill-discards-checksums.md)
- [What `agreed` means](seats/checksum-agreement.md)
- [A result had a seat's last checksum, but not its outcome](seats/checksum-arrives-without-outcome.md)
- [Checksums that differed equally in both halves counted as equal](seats/checksum-halves-cancel.md)
- [Acknowledged checksums were never compared](seats/checksums-acknowledged-before-comparison.md)
- [A leave sent only the oldest 64 checksums](seats/clients-leave-sends-only-oldest-checksums.md)
- [With a server down, leaves and kicks waited 20 s and the API gave 503](seats/closures-wait-with-a-server-down.md)
- [Commands, seats and outcomes](seats/commands-and-seats.md)
- [Dating contacts](seats/dating-contacts.md)
- [`Desync` named a later frame until the match ended](seats/desync-names-later-frame.md)
- [A comment after a comma became a key](seats/edge-commented-key-after-comma-is-valid.md)
- [A finished flag outlives a backfill](seats/edge-finished-flag-outlives-backfill.md)
- [A forged notice ended a join](seats/edge-forged-notice-ends-join.md)
- [False epochs kept a match from starting or ending](seats/edge-player-blocks-match-end.md)
- [Replayed hellos locked a player out](seats/edge-replayed-hellos-block-rejoin.md)
- [The commands of frame 0 reach a delayed spectator at once](seats/edge-spectator-delay-skips-early-commands.md)
- [One spectator token took a thread's whole background budget](seats/edge-spectator-takes-thread-budget.md)
- [Clients of two releases disagreed on snapshots after a late desync report](seats/ends-lowered-desync-frame-splits-snapshots.md)
- [A new leader lacked the checksums of a player who had gone](seats/failover-loses-open-checksums.md)
- [Quick failovers added up to a longer window](seats/failovers-add-up-to-a-longer-window.md)
- [After the end, a fast clock refused a timely player](seats/fast-clock-shortens-window-after-the-end.md)
- [A first join to an ended room got no answer](seats/first-join-at-an-isolated-replica.md)
- [Frame times in the log](seats/frame-times-in-the-log.md)
- [A player who left before the kick kept its outcome](seats/kick-after-a-departure.md)
- [An older session won if the two sessions reached different replicas](seats/late-older-session-wins-through-other-relay.md)
- [A late report of an earlier difference did not lower `desync.frame`](seats/late-report-keeps-later-desync-frame.md)
- [After a stall of the servers, an older session superseded a newer one](seats/late-stall-lets-older-session-win.md)
- [A player who left after the last frame was reported as silent](seats/leave-drops-last-checksum.md)
- [Packets that reach only a paused server do not restart the window](seats/packets-to-a-paused-server-do-not-count.md)
- [A command in a pause got 201 for a frame that never existed](seats/paused-command-in-no-frame.md)
- [The reconnect window](seats/reconnect-window.md)
- [Players who reached only a cut-off follower at the last frame lost their outcome](seats/record-cut-off-follower-loses-outcome.md)
- [A disk stall at the last frame lost the outcome](seats/record-disk-stall-at-end-loses-outcome.md)
- [A change of the leader turned a detected desync into `agreed`](seats/record-failover-hides-desync.md)
- [A leader's fast clock expired a seat within its window](seats/record-fast-clock-expires-seat.md)
- [Two fast leaders in one absence expired a seat early](seats/record-fast-clock-window-after-failover.md)
- [An isolated server's first answer ended a relaunch into a healthy room](seats/record-isolated-server-fails-join.md)
- [An older session superseded a newer one](seats/record-older-session-supersedes-newer.md)
- [One replica that did not hear a delayed spectator ended the room for all](seats/record-one-replica-ends-delayed-spectators.md)
- [Inputs that were queued in a pause keep an offline player's seat beyond 21 s](seats/record-queued-inputs-extend-window.md)
- [A failover extended an absent seat's window](seats/record-slow-tick-seat-outlasts-window.md)
- [A spectator that reaches only the leader](seats/record-spectator-hangs-without-follower.md)
- [A stopped server clock made a relaunch lose to its dead predecessor](seats/record-stopped-clock-refuses-newest-session.md)
- [A brief return did not count at restarted replicas](seats/record-suspended-app-return-not-counted.md)
- [A referee's verdict, and the backend's pause](seats/referee-and-pause.md)
- [A follower's restart failed admitted spectators](seats/restart-evicts-spectators.md)
- [Restarts, or a failover directly after a crash, lost uncompared checksums](seats/restart-loses-uncompared-checksums.md)
- [After a pause a delayed spectator still got frames early, and then stalled again](seats/results-spectator-early-then-stalls.md)
- [A return at exactly 20 s](seats/return-at-20-seconds.md)
- [A dead session supersedes its successor after a server's pause](seats/rooms-newer-session-refused-after-server-pause.md)
- [A backfilled seat expired early at low tick rates](seats/seats-backfill-expires-early.md)
- [After an outage of 3 s, the client dropped checksums that still counted](seats/seats-client-drops-timely-checksums.md)
- [A completed match reported as abandoned](seats/seats-completed-match-reported-abandoned.md)
- [A correct seat in `differing_seats`](seats/seats-correct-seat-named-as-differing.md)
- [A spectator with a long delay loses the end](seats/seats-delayed-spectator-loses-match-end.md)
- [A delayed spectator freezes at the last frame](seats/seats-delayed-spectator-stalls-at-last-frame.md)
- [A deploy starts a spectator's delay again](seats/seats-delayed-spectator-stalls-in-deploy.md)
- [A delayed spectator freezes at a cluster of commands](seats/seats-delayed-spectator-stalls-on-commands.md)
- [A departure gave one team a majority](seats/seats-departure-gives-team-a-majority.md)
- [An ended room that owed frames was not repaired](seats/seats-ended-room-not-repaired-in-long-window.md)
- [A game stays frozen after a pause](seats/seats-game-stays-frozen-after-pause.md)
- [A healthy room times out](seats/seats-healthy-room-times-out.md)
- [An isolated replica of an ended room refused a timely player](seats/seats-isolated-replica-refuses-connected-player.md)
- [The join timeout starts again](seats/seats-join-timeout-restarts-on-new-replica.md)
- [A kicked player's commands were confirmed as the next player's](seats/seats-kicked-players-commands-confirmed-later.md)
- [`last_agreed_frame` after a failover or a departure](seats/seats-last-agreed-frame-wrong.md)
- [`leave` dropped the last checksums](seats/seats-leave-drops-last-checksums.md)
- [A leave decided a desync early, and named correct seats](seats/seats-leave-names-correct-seats.md)
- [One player completes a duel alone](seats/seats-lone-player-completes-match.md)
- [An older session won if the newer one's first welcomes were lost](seats/seats-lost-welcome-lets-older-session-win.md)
- [During an upgrade, an ended room was reported as running again](seats/seats-mixed-release-running-after-ended.md)
- [An older session displaced a relayed holder, or one on a lossy link](seats/seats-older-session-displaces-playing-holder.md)
- [A session that was suspended while joining superseded a newer one](seats/seats-older-session-supersedes-newer.md)
- [An outcome lost at `leave`](seats/seats-outcome-lost-at-leave.md)
- [A pause during a catch-up costs inputs afterwards](seats/seats-pause-during-catch-up-discards-inputs.md)
- [`set_ready` overtakes earlier commands](seats/seats-ready-overtakes-commands.md)
- [A recovery extended the reconnect window of a 1 Hz room](seats/seats-recovery-extends-slow-window.md)
- [A replica that had missed a pause released its burst early](seats/seats-spectator-early-via-lagging-replica.md)
- [A vacant seat delayed a recovery by 22 s](seats/seats-vacant-seat-delays-recovery.md)
- [The reconnect window ran through a pause after the last frame](seats/seats-window-runs-in-pause-before-end.md)
- [Seed 9119293: a seat expired after 11.9 s](seats/seed-expires-seat-early.md)
- [After 100 launches of a token, an older session superseded a newer one](seats/sessions-unordered-after-100-launches.md)
- [An older session won against a newer one with a slow game loop](seats/slow-loop-lets-older-session-win.md)
- [A slow room forgot a contact over two failovers](seats/slow-rooms-forget-contacts.md)
- [At 1 and 2 Hz, a restart expired seats early](seats/slow-tick-seat-expires-early.md)
- [A delayed spectator got frames early after a pause](seats/spectator-early-after-a-pause.md)
- [A delayed spectator got a burst of frames early after a restart of all servers](seats/spectator-early-after-a-restart.md)
- [A delayed spectator got a burst of frames early by forging acknowledgements](seats/spectator-forges-acknowledgements.md)
- [During an upgrade, a delayed spectator stalls after it leaves a server of c8de75d](seats/spectator-stalls-after-an-old-server.md)
- [Two moves in a row stalled a spectator](seats/spectator-stalls-in-two-moves.md)
- [A server whose clock stopped extended the reconnect window](seats/stopped-clocks-extend-the-window.md)

## storage

- [Every place that deletes or replaces stored data, and what makes it safe](storage/deletions.md)
- [A large history was copied at 128 KiB a round trip](storage/distant-history-copy.md)
- [Lowering `threads` was refused after the drain that the error recommends](storage/fewer-threads-after-a-drain.md)
- [A start with fewer `threads` on a full disk ended the server](storage/fewer-threads-on-a-full-disk-exits.md)
- [History files: a bounded tail, and a replacement that votes before it has the prefix](storage/history-files.md)
- [One version for each wire](storage/one-version-for-each-wire.md)
- [A match that ended during an upgrade had two results](storage/record-upgrade-changes-results.md)
- [A removed replica could drop its tail, or its files, while they were the second copy](storage/removed-tails.md)
- [Repairing tombstones](storage/repairing-tombstones.md)
- [Rooms with an absent player made servers rewrite their WALs without end](storage/results-absent-player-rewrites-wal.md)
- [After a power loss with low disks, no server became ready](storage/results-low-disks-never-ready.md)
- [A removed replica keeps its history until three voters have it](storage/retired-history-files.md)
- [The WAL writes its last block again](storage/rewritten-wal-block.md)
- [One WAL for all threads of a server](storage/shared-wal.md)
- [A server exited at its start if it had to create a directory on a full disk](storage/start-without-directories.md)
- [The replacement of a cut-off follower waited for the prefix](storage/storage-cut-off-follower-replacement-waits-for-prefix.md)
- [A delayed spectator freezes after a start from a checkpoint](storage/storage-delayed-spectator-stalls-after-checkpoint.md)
- [Failed flushes starved reads and deletions](storage/storage-failed-flushes-starve-file-queue.md)
- [After a majority was down for 15 minutes, the survivor's tombstone vetoed two intact logs](storage/storage-given-up-replica-vetoes-intact-logs.md)
- [History files stayed after a damaged WAL was repaired](storage/storage-history-files-leak-after-wal-damage.md)
- [A replica without the prefix led, and a relaunched player hung](storage/storage-leader-without-prefix-blocks-catch-up.md)
- [A prefix move blocked the repair of a dead voter](storage/storage-prefix-move-blocks-repair.md)
- [Ready before the successor had the prefix](storage/storage-ready-before-successor-has-prefix.md)
- [A server that restarted on a full disk never deleted its expired replays](storage/storage-restart-on-full-disk-frees-nothing.md)
- [A server that restarted under the WAL reserve never finished verifying its history files](storage/storage-restart-under-reserve-never-ready.md)
- [Slow syncs let history flushes starve catch-up and replays](storage/storage-slow-syncs-starve-catch-up-and-replays.md)
- [The timers and bounded lists that delete, forget or conclude](storage/timers-and-bounded-lists.md)
- [Two timers deleted the last logs of live matches](storage/timers-deleted-intact-logs.md)
- [A drain exited on history files that nobody had read back](storage/unread-history-files.md)
- [An old room that was archived from its log listed its seats as silent](storage/upgrade-old-log-lists-silent-seats.md)
- [The upgrade brought back expired rooms of threads that were removed just before it](storage/upgrade-revives-rooms-of-just-removed-threads.md)
- [The upgrade brought back expired rooms of threads that c8de75d had removed](storage/upgrade-revives-rooms-of-removed-threads.md)
- [Results of 402d2b3 listed every seat as silent](storage/upgraded-results-list-silent-seats.md)
- [The WAL grew without a bound under repeated restarts](storage/wal-bases-after-a-restart.md)
- [What the WAL does with damage](storage/wal-recovery.md)

## testing

- [A checker that a dead room cannot pass](testing/checker-blind-spots.md)
- [The checker expected inputs from a player who returned after the end](testing/checker-expects-inputs-after-a-requested-end.md)
- [The checker](testing/checker.md)
- [Checkpoints in the model check](testing/checkpoints-in-the-model.md)
- [Measuring what players feel](testing/clean-matches.md)
- [What work costs in the simulator](testing/cost-model.md)
- [A drain of all servers sometimes ended with status 0 on one](testing/drain-test-with-a-head-start.md)
- [The fixture of `54a09d53`](testing/fixture-of-54a09d53.md)
- [Full CI runs since `5a04d6c7`](testing/full-ci-runs.md)
- [A late load generator excused a freeze of any length](testing/generator-lateness-excused-any-freeze.md)
- [The test of a member's memory understates it](testing/heap-test-hides-growth.md)
- [Hostile input](testing/hostile-input.md)
- [The load generator on real sockets](testing/load-generator.md)
- [Splitting `Node` into components](testing/node-components.md)
- [One driver for the server, the simulator and the tests](testing/one-driver.md)
- [Power loss below one file-system trait](testing/one-file-system.md)
- [One load generator, and links that are functions of time](testing/one-load-generator.md)
- [CI in parallel lanes](testing/parallel-ci.md)
- [Which check finds which bug](testing/planted-bugs.md)
- [A binary without test tools](testing/production-binary.md)
- [Failures that one seed in thousands finds](testing/rare-failures.md)
- [Faults on real processes](testing/real-process-faults.md)
- [The region test failed on a busy machine](testing/region-test-on-a-busy-machine.md)
- [The room's components](testing/room-components.md)
- [Seeds on the dense path](testing/seeds-on-the-dense-path.md)
- [The setup of the test with 15,000 ended rooms took too long](testing/setup-of-15000-ended-rooms.md)
- [`framelog simulate | head` panics](testing/simulate-panics-on-closed-output.md)
- [Bugs that the simulator found](testing/simulator-bugs.md)
- [The simulator's design](testing/simulator.md)
- [Two tests' object stores shared their sockets](testing/two-object-stores-share-sockets.md)
- [Seeds that reach the limits, the API and operations](testing/varied-seeds.md)
- [Tests on real time that failed now and then](testing/wall-clock-tests.md)
- [What to measure](testing/what-to-measure.md)
