# Prometheus's default intervals of one minute, with each scrape 45 s before an evaluation, on servers that are new.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="framelog", instance="a"}', values: 1x60 }
      - { series: 'framelog_paused_rooms{instance="a"}', values: _ 5 _x3 5 _x3 5 _x3 5 }
      # These counters have their final value at the first scrape.
      - { series: 'framelog_lost_rooms_total{instance="a"}', values: _ 3x100 }
      - { series: 'framelog_archive_errors_total{instance="a"}', values: _ 3x100 }
      - { series: 'framelog_false_suspicions_total{instance="a"}', values: _ 30x100 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="FramelogRoomsPaused"}', value: 1 }
          - { labels: '{alertname="FramelogRoomsLost"}', value: 1 }
          - { labels: '{alertname="FramelogArchiveErrors"}', value: 1 }
          - { labels: '{alertname="FramelogFalseSuspicions"}', value: 1 }
      - { expr: 'ALERTS{alertname!="FramelogServerDown"}', eval_time: 20m, exp_samples: [] }
  # Counters of old events, with one failed scrape and then 20. Server b restarts meanwhile, and loses another room.
  - interval: 1m
    input_series:
      - { series: 'up{job="framelog", instance="a"}', values: 1x150 }
      - { series: 'framelog_lost_rooms_total{instance="a"}', values: 3x59 stale 3x29 stale _x18 3x40 }
      - { series: 'framelog_archive_errors_total{instance="a"}', values: 3x59 stale 3x29 stale _x18 3x40 }
      - { series: 'framelog_false_suspicions_total{instance="a"}', values: 30x59 stale 30x29 stale _x18 30x40 }
      - { series: 'framelog_lost_rooms_total{instance="b"}', values: 3x89 stale _x19 1x40 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS[2h]))
        eval_time: 150m
        exp_samples: [{ labels: '{alertname="FramelogRoomsLost", instance="b"}', value: 1 }]
  # Every fourth scrape fails.
  - interval: 15s
    input_series:
      - { series: 'up{job="framelog", instance="a"}', values: 1x60 }
      - series: 'framelog_turn_duration_seconds_sum{instance="a"}'
        values: &counter _ 0 _x3 55 _x3 110 _x7 220 _x3 275 _x3 330 _x7 440 _x3 495 _x3 550 _x7 660 _x3 715 _x3 770 _x7 880
      - { series: 'framelog_peer_incompatible_datagrams_total{instance="a"}', values: *counter }
      - { series: 'framelog_refused_rooms_total{instance="a"}', values: *counter }
      - { series: 'framelog_created_rooms_total{instance="a"}', values: *counter }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples:
          - { labels: '{alertname="FramelogEventLoopBusy"}', value: 1 }
          - { labels: '{alertname="FramelogIncompatiblePeer"}', value: 1 }
          - { labels: '{alertname="FramelogRefusingRooms"}', value: 1 }
  # Service discovery finds no server, or the job has another name.
  - alert_rule_test:
      - alertname: FramelogNoServers
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: framelog, severity: critical }
            exp_annotations: { summary: "Prometheus has no target in the job framelog." }
