# For `promtool test rules`. All is well for half an hour, and then everything goes wrong.
rule_files: [../../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="baton"}', values: 1x30 0x30}
      - {series: 'up{job="mounts"}', values: 0x30 0x30}
      - {series: 'baton_problems{kind="store_full"}', values: 0x30 1x30}
      - {series: 'baton_problems{kind="lost_writes"}', values: 0x30 1x30}
      - {series: 'baton_store_used_bytes{store="data"}', values: 79x30 81x30}
      - {series: 'baton_store_capacity_bytes{store="data"}', values: 100x30 100x30}
      - {series: 'baton_volume_used_bytes{volume="large"}', values: 89x30 91x30}
      - {series: 'baton_volume_quota_bytes{volume="large"}', values: 100x30 100x30}
      - {series: 'baton_volume_used_files{volume="many"}', values: 89x30 91x30}
      - {series: 'baton_volume_quota_files{volume="many"}', values: 100x30 100x30}
      - {series: 'baton_volume_schedule_failing{volume="many"}', values: 0x30 1x30}
      - {series: 'baton_mirror_age_seconds{volume="many"}', values: 10700x30 10900x30}
      - {series: 'baton_mirror_interval_seconds{volume="many"}', values: 3600x30 3600x30}
      - {series: 'baton_mirror_failing{volume="many"}', values: 0x30 1x30}
      - {series: 'baton_shard_serving{shard="0"}', values: 1x30 0x30}
      - {series: 'baton_server_shards', values: 1x30 2x30}
      - {series: 'baton_shard_blind_fences{shard="0",instance="dead"}', values: 1x30 _x30}
      - {series: 'baton_shard_blind_fences{shard="0",instance="successor"}', values: _x30 2x30}
      - {series: 'baton_mount_lost_writes_total{instance="a"}', values: 3x30 4x30}
      - {series: 'baton_mount_lost_writes_total{instance="b"}', values: 0x30 1x30}
      - {series: 'baton_shard_busy_ratio', values: 0.7x30 0.9x30}
      - {series: 'baton_server_append_seconds_bucket{le="0.01"}', values: 0+9x30 270x30}
      - {series: 'baton_server_append_seconds_bucket{le="1"}', values: 0+9x30 279+9x30}
      - {series: 'baton_server_append_seconds_bucket{le="+Inf"}', values: 0+9x30 279+9x30}
      - {series: 'baton_server_move_pause_seconds_bucket{le="1.048576"}', values: 0+1x30 30x30}
      - {series: 'baton_server_move_pause_seconds_bucket{le="1.48"}', values: 0+1x30 31x30}
      - {series: 'baton_server_move_pause_seconds_bucket{le="+Inf"}', values: 0+1x30 31x30}
      - {series: 'baton_gateway_denied_total{instance="a"}', values: 5x30 6+1x30}
      - {series: 'baton_gateway_throttled_total{instance="b"}', values: 5x30 6+1x30}
      - {series: 'baton_shard_keepers{shard="0"}', values: 3x30 0x30}
      - {series: 'baton_keeper_uptime_seconds', values: 0+60x61}
      - {series: 'baton_keeper_sync_seconds_bucket{le="0.01"}', values: 0+9x30 270x30}
      - {series: 'baton_keeper_sync_seconds_bucket{le="0.1"}', values: 0+9x30 279+9x30}
      - {series: 'baton_keeper_sync_seconds_bucket{le="+Inf"}', values: 0+9x30 279+9x30}
      - {series: 'baton_keeper_undrained_bytes', values: 49x30 51x30}
      - {series: 'baton_keeper_room_bytes', values: 100x30 100x30}
      - {series: 'baton_keeper_ring_was_damaged', values: 0x30 1x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[30m])', eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 43m
        exp_samples:
          - {labels: '{alertname="BatonProcessDown"}', value: 1}
          - {labels: '{alertname="BatonCallsFail"}', value: 1}
          - {labels: '{alertname="BatonProblem"}', value: 1}
          - {labels: '{alertname="BatonStoreFilling"}', value: 1}
          - {labels: '{alertname="BatonVolumeNearItsQuota"}', value: 2}
          - {labels: '{alertname="BatonSnapshotsFailing"}', value: 1}
          - {labels: '{alertname="BatonMirrorIsOld"}', value: 1}
          - {labels: '{alertname="BatonMirrorFails"}', value: 1}
          - {labels: '{alertname="BatonShardNotServing"}', value: 1}
          - {labels: '{alertname="BatonServerStandsIn"}', value: 1}
          - {labels: '{alertname="BatonBlindTakeover"}', value: 1}
          - {labels: '{alertname="BatonChangesLost"}', value: 2}
          - {labels: '{alertname="BatonShardBusy"}', value: 1}
          - {labels: '{alertname="BatonStoreSlow"}', value: 1}
          - {labels: '{alertname="BatonLongMovePause"}', value: 1}
          - {labels: '{alertname="BatonGatewayTurnsCallsAway"}', value: 2}
          - {labels: '{alertname="BatonShardWithoutKeepers"}', value: 1}
          - {labels: '{alertname="BatonKeeperSlow"}', value: 1}
          - {labels: '{alertname="BatonKeeperFilling"}', value: 1}
          - {labels: '{alertname="BatonKeeperDiskDamaged"}', value: 1}
