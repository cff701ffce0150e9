# Prometheus alert rules for servers scraped as job "framelog". docs/operate/runbook.md says what to do for each.
# They work with scrape and evaluation intervals of up to a minute: each range holds two samples even if a scrape fails.
# `increase` misses what a counter had at its first scrape, so the rules on rare events also match a new series.
# `last_over_time` keeps a series from looking new after failed scrapes.
groups:
  - name: framelog
    rules:
      - alert: FramelogServerDown
        expr: up{job="framelog"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: FramelogNoServers
        expr: absent(up{job="framelog"})
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Prometheus has no target in the job framelog." }
      - alert: FramelogRegistryDown
        expr: framelog_registry_has_leader == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} reaches no leader of the registry, so it creates no rooms." }
      - alert: FramelogRoomsPaused
        expr: framelog_paused_rooms > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} rooms on {{ $labels.instance }} cannot confirm frames." }
      - alert: FramelogUnderReplicated
        expr: framelog_under_replicated_rooms > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} rooms led by {{ $labels.instance }} would pause at one more failure." }
      - alert: FramelogDrainBlocked
        expr: framelog_drain_blocked > 0
        labels: { severity: critical }
        annotations: { summary: "No server takes over what {{ $labels.instance }} holds, and killing it would lose that." }
      - alert: FramelogRoomsLost
        expr: >-
          increase(framelog_lost_rooms_total[15m]) > 0
          or (framelog_lost_rooms_total > 0
            unless framelog_lost_rooms_total == last_over_time(framelog_lost_rooms_total[1d] offset 15m))
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has found a match that is lost with its disks." }
      - alert: FramelogRoomsUnreachable
        expr: framelog_unreachable_rooms > 0
        for: 4m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has found live rooms that only stopped servers can have." }
      - alert: FramelogNoDiskMarker
        expr: framelog_disk_marker == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot prove its disk after a restart." }
      - alert: FramelogReplaysUnderReplicated
        expr: framelog_under_replicated_replays > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} replays on {{ $labels.instance }} have fewer than three copies." }
      - alert: FramelogRefusingRooms
        expr: sum(rate(framelog_refused_rooms_total[3m])) > 0.01 * sum(rate(framelog_created_rooms_total[3m]))
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Over 1% of room creations are refused." }
      - alert: FramelogPlayersMissInputs
        # A player is counted every 5 s, so a rate of 1 is five players.
        expr: >-
          sum by (instance) (rate(framelog_player_missed_input_ratio_count[3m]))
          - sum by (instance) (rate(framelog_player_missed_input_ratio_bucket{le="0.1"}[3m]))
          > clamp_min(0.02 * sum by (instance) (rate(framelog_player_missed_input_ratio_count[3m])), 1)
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "Over 2% of the players on {{ $labels.instance }} miss over 10% of their inputs." }
      - alert: FramelogExportFailing
        expr: framelog_export_failures > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot upload replays, so they fill its disk." }
      - alert: FramelogEventLoopBusy
        # After a failed scrape, `rate` does not extrapolate to the end of its range, and is too low.
        expr: avg_over_time(irate(framelog_turn_duration_seconds_sum[3m])[3m:1m]) > 0.65
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has too little CPU left to absorb the loss of a zone." }
      - alert: FramelogDiskAlmostFull
        # The limits of the server's own warning: 10% of the disk, or the lesser of 30% and 1.5 GiB.
        expr: >-
          framelog_disk_available_bytes < 0.1 * framelog_disk_size_bytes
          or framelog_disk_available_bytes < clamp_max(0.3 * framelog_disk_size_bytes, 1.5 * 2^30)
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} is almost full." }
      - alert: FramelogCertificateExpiring
        expr: >-
          (framelog_gateway_certificate_expiry_seconds > 0) - time() < 2 * 86400
          or (framelog_api_certificate_expiry_seconds > 0) - time() < 2 * 86400
        labels: { severity: critical }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within two days, or has expired." }
      - alert: FramelogReloadFailed
        expr: framelog_reload_failed > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} still uses its old keys, secrets and certificates." }
      - alert: FramelogWalQuarantined
        expr: framelog_wal_quarantined_bytes > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has a damaged WAL whose rooms are not all repaired." }
      - alert: FramelogSlowDisk
        expr: histogram_quantile(0.99, rate(framelog_wal_sync_duration_seconds_bucket[5m])) > 0.008
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "fdatasync on {{ $labels.instance }} takes over 8 ms at p99." }
      - alert: FramelogUnhealthy
        expr: avg_over_time(framelog_unhealthy[5m]) > 0.5
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} stalls, or its disk or links are slow." }
      - alert: FramelogClientAddressUnusable
        expr: framelog_client_address_unreachable + framelog_client_address_duplicate > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Players cannot reach {{ $labels.instance }} at the address that it advertises." }
      - alert: FramelogFalseSuspicions
        expr: >-
          increase(framelog_false_suspicions_total[15m]) > 20
          or (framelog_false_suspicions_total > 20 unless last_over_time(framelog_false_suspicions_total[1d] offset 15m))
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps suspecting peers that are alive." }
      - alert: FramelogIncompatiblePeer
        expr: rate(framelog_peer_incompatible_datagrams_total[3m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} gets datagrams of another version or cluster secret." }
      - alert: FramelogArchiveErrors
        expr: >-
          increase(framelog_archive_errors_total[10m]) > 0
          or (framelog_archive_errors_total > 0
            unless framelog_archive_errors_total == last_over_time(framelog_archive_errors_total[1d] offset 10m))
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot read or write replay files." }
