# Run with `promtool test rules deploy/alerts.test.yml`. Each alert must fire for "failing" and not for "healthy".
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="framelog", instance="failing"}', values: 0x20 }
      - { series: 'up{job="framelog", instance="healthy"}', values: 1x20 }
      - { series: 'framelog_registry_has_leader{instance="failing"}', values: 0x20 }
      - { series: 'framelog_registry_has_leader{instance="healthy"}', values: 1 1 1 1 1 1 0 0 0 }
      - { series: 'framelog_paused_rooms{instance="failing"}', values: 3x20 }
      - { series: 'framelog_paused_rooms{instance="healthy"}', values: 0 0 0 0 0 0 0 0 3 }
      - { series: 'framelog_under_replicated_rooms{instance="failing"}', values: 3x20 }
      - { series: 'framelog_under_replicated_rooms{instance="healthy"}', values: 0 0 0 0 0 0 3 3 3 }
      - { series: 'framelog_turn_duration_seconds_sum{instance="failing"}', values: 0+12x60 }
      - { series: 'framelog_turn_duration_seconds_sum{instance="healthy"}', values: 0+8x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="failing", le="0.008"}', values: 0+950x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="healthy", le="0.008"}', values: 0+995x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="failing", le="0.016"}', values: 0+1000x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="healthy", le="0.016"}', values: 0+1000x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="failing", le="+Inf"}', values: 0+1000x60 }
      - { series: 'framelog_wal_sync_duration_seconds_bucket{instance="healthy", le="+Inf"}', values: 0+1000x60 }
      - { series: 'framelog_client_address_unreachable{instance="failing"}', values: 1x20 }
      - { series: 'framelog_client_address_unreachable{instance="healthy"}', values: 0x17 1x2 }
      - { series: 'framelog_client_address_duplicate{instance="failing"}', values: 0x20 }
      - { series: 'framelog_client_address_duplicate{instance="healthy"}', values: 0x20 }
      - { series: 'framelog_drain_blocked{instance="failing"}', values: 1x20 }
      - { series: 'framelog_drain_blocked{instance="healthy"}', values: 0x20 }
      - { series: 'framelog_gateway_certificate_expiry_seconds{instance="failing"}', values: 86400x20 }
      - { series: 'framelog_gateway_certificate_expiry_seconds{instance="healthy"}', values: 864000x20 }
      - { series: 'framelog_gateway_certificate_expiry_seconds{instance="healthy-without"}', values: 0x20 }
      - { series: 'framelog_unhealthy{instance="failing"}', values: 1x20 }
      - { series: 'framelog_unhealthy{instance="healthy"}', values: 0x17 1x2 }
      - { series: 'framelog_false_suspicions_total{instance="failing"}', values: 0+1x60 }
      - { series: 'framelog_false_suspicions_total{instance="healthy"}', values: 0x30 5x30 }
      - { series: 'framelog_peer_incompatible_datagrams_total{instance="failing"}', values: 0+5x20 }
      - { series: 'framelog_peer_incompatible_datagrams_total{instance="healthy"}', values: 0 9x20 }
      - { series: 'framelog_archive_errors_total{instance="failing"}', values: 0x10 1x10 }
      - { series: 'framelog_archive_errors_total{instance="healthy"}', values: 0x20 }
      - { series: 'framelog_lost_rooms_total{instance="failing"}', values: 0x10 1x10 }
      - { series: 'framelog_lost_rooms_total{instance="healthy"}', values: 0x20 }
      - { series: 'framelog_unreachable_rooms{instance="failing"}', values: 2x20 }
      - { series: 'framelog_unreachable_rooms{instance="healthy"}', values: 0x10 2x10 }
      - { series: 'framelog_under_replicated_replays{instance="failing"}', values: 3x140 }
      - { series: 'framelog_under_replicated_replays{instance="healthy"}', values: 0x100 3x40 }
      - { series: 'framelog_disk_size_bytes{instance="failing"}', values: 100e9x20 }
      - { series: 'framelog_disk_size_bytes{instance="healthy"}', values: 100e9x20 }
      - { series: 'framelog_disk_size_bytes{instance="failing-small"}', values: 8e9x20 }
      - { series: 'framelog_disk_size_bytes{instance="healthy-small"}', values: 2e9x20 }
      - { series: 'framelog_disk_available_bytes{instance="failing"}', values: 9e9x20 }
      - { series: 'framelog_disk_available_bytes{instance="healthy"}', values: 11e9x20 }
      - { series: 'framelog_disk_available_bytes{instance="failing-small"}', values: 1e9x20 }
      - { series: 'framelog_disk_available_bytes{instance="healthy-small"}', values: 1e9x20 }
      - { series: 'framelog_wal_quarantined_bytes{instance="failing"}', values: 4096x20 }
      - { series: 'framelog_wal_quarantined_bytes{instance="healthy"}', values: 0x17 4096x2 }
      - { series: 'framelog_disk_marker{instance="failing"}', values: 0x20 }
      - { series: 'framelog_disk_marker{instance="healthy"}', values: 0 0 1x18 }
      # 66 of 2,000 players, 20 of 2,000, and 1 of 4.
      - { series: 'framelog_player_missed_input_ratio_count{instance="failing"}', values: 0+6000x60 }
      - { series: 'framelog_player_missed_input_ratio_bucket{instance="failing", le="0.1"}', values: 0+5802x60 }
      - { series: 'framelog_player_missed_input_ratio_count{instance="healthy"}', values: 0+6000x60 }
      - { series: 'framelog_player_missed_input_ratio_bucket{instance="healthy", le="0.1"}', values: 0+5940x60 }
      - { series: 'framelog_player_missed_input_ratio_count{instance="healthy-small"}', values: 0+12x60 }
      - { series: 'framelog_player_missed_input_ratio_bucket{instance="healthy-small", le="0.1"}', values: 0+9x60 }
      - { series: 'framelog_export_failures{instance="failing"}', values: 1+9x60 }
      - { series: 'framelog_export_failures{instance="healthy"}', values: 0x30 1+9x10 }
      - { series: 'framelog_api_certificate_expiry_seconds{instance="failing-api"}', values: 86400x20 }
      - { series: 'framelog_reload_failed{instance="failing"}', values: 1x20 }
      - { series: 'framelog_reload_failed{instance="healthy"}', values: 0x20 }
      # Under 1% of the creations are refused for 5 minutes, and then 5%.
      - { series: framelog_created_rooms_total, values: 0+1000x60 }
      - { series: framelog_refused_rooms_total, values: 0+5x20 150+50x39 }
    alert_rule_test:
      - alertname: FramelogServerDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, job: framelog, severity: warning }
            exp_annotations: { summary: "failing does not answer." }
      - alertname: FramelogRegistryDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "failing reaches no leader of the registry, so it creates no rooms." }
      - alertname: FramelogRoomsPaused
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "3 rooms on failing cannot confirm frames." }
      - alertname: FramelogUnderReplicated
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "3 rooms led by failing would pause at one more failure." }
      - alertname: FramelogPlayersMissInputs
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "Over 2% of the players on failing miss over 10% of their inputs." }
      - alertname: FramelogExportFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing cannot upload replays, so they fill its disk." }
      - alertname: FramelogEventLoopBusy
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing has too little CPU left to absorb the loss of a zone." }
      - alertname: FramelogSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "fdatasync on failing takes over 8 ms at p99." }
      - alertname: FramelogDrainBlocked
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "No server takes over what failing holds, and killing it would lose that." }
      - alertname: FramelogCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "A certificate of failing expires within two days, or has expired." }
          - exp_labels: { instance: failing-api, severity: critical }
            exp_annotations: { summary: "A certificate of failing-api expires within two days, or has expired." }
      - alertname: FramelogReloadFailed
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "failing still uses its old keys, secrets and certificates." }
      - alertname: FramelogUnhealthy
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing stalls, or its disk or links are slow." }
      - alertname: FramelogClientAddressUnusable
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "Players cannot reach failing at the address that it advertises." }
      - alertname: FramelogFalseSuspicions
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing keeps suspecting peers that are alive." }
      - alertname: FramelogIncompatiblePeer
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing gets datagrams of another version or cluster secret." }
      - alertname: FramelogArchiveErrors
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing cannot read or write replay files." }
      - alertname: FramelogRoomsLost
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "failing has found a match that is lost with its disks." }
      - alertname: FramelogRoomsUnreachable
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations: { summary: "failing has found live rooms that only stopped servers can have." }
      - alertname: FramelogNoDiskMarker
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing cannot prove its disk after a restart." }
      - alertname: FramelogReplaysUnderReplicated
        eval_time: 35m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "3 replays on failing have fewer than three copies." }
      - alertname: FramelogDiskAlmostFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "The disk of failing is almost full." }
          - exp_labels: { instance: failing-small, severity: warning }
            exp_annotations: { summary: "The disk of failing-small is almost full." }
      - alertname: FramelogWalQuarantined
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations: { summary: "failing has a damaged WAL whose rooms are not all repaired." }
      - { alertname: FramelogRefusingRooms, eval_time: 5m, exp_alerts: [] }
      - alertname: FramelogRefusingRooms
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "Over 1% of room creations are refused." }
