# Prometheus alerts for batonfs. Name this file under `rule_files`.
#
# Scrape the servers, gateways, keepers and mirrors as the job `baton`, at the address of their --metrics. Scrape
# mounts as any other job, since render nodes come and go.
groups:
  - name: batonfs
    rules:
      - alert: BatonProcessDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Others do its work until it is started again."

      - alert: BatonCallsFail
        expr: count by (kind) (baton_problems{kind=~"damaged|log_waits|newer|store_full|store_refuses|store_unavailable"} > 0)
        labels: {severity: critical}
        annotations:
          summary: "Calls fail or wait because of {{ $labels.kind }}. `baton status` says what to do."

      - alert: BatonProblem
        expr: count by (kind) (baton_problems{kind!~"damaged|log_waits|newer|store_full|store_refuses|store_unavailable"} > 0)
        labels: {severity: warning}
        annotations:
          summary: "There is a warning of {{ $labels.kind }}. `baton status` says what to do."

      - alert: BatonStoreFilling
        expr: max by (store) (baton_store_used_bytes / baton_store_capacity_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.store }} store is {{ $value | humanizePercentage }} full. Add room."

      - alert: BatonVolumeNearItsQuota
        expr: >
          max by (volume) (baton_volume_used_bytes / baton_volume_quota_bytes) > 0.9
          or max by (volume) (baton_volume_used_files / baton_volume_quota_files) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "/{{ $labels.volume }} has used {{ $value | humanizePercentage }} of a quota."

      - alert: BatonSnapshotsFailing
        expr: max by (volume) (baton_volume_schedule_failing) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A scheduled snapshot of /{{ $labels.volume }} is overdue."

      - alert: BatonMirrorIsOld
        expr: baton_mirror_age_seconds > 3 * baton_mirror_interval_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of /{{ $labels.volume }} is {{ $value | humanizeDuration }} old. Its log says why."

      - alert: BatonMirrorFails
        expr: baton_mirror_failing == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The mirror of /{{ $labels.volume }} fails, or lacks some files. Its log says why."

      - alert: BatonShardNotServing
        expr: max by (shard) (baton_shard_serving) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot append to its log, so calls on its directories wait."

      - alert: BatonServerStandsIn
        expr: baton_server_shards > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs an absent server's shard. Start that server, or `baton forget` it."

      - alert: BatonBlindTakeover
        expr: max by (shard) (baton_shard_blind_fences) > max by (shard) (max_over_time(baton_shard_blind_fences[1d] offset 15m))
        labels: {severity: warning}
        annotations:
          summary: "A takeover of shard {{ $labels.shard }} followed a server of release 0.2.0 that answered ahead of the store. Mounts report it if anything was lost."

      - alert: BatonChangesLost
        expr: increase(baton_mount_lost_writes_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost unsynced changes. `baton losses` there lists the files."

      - alert: BatonShardBusy
        expr: baton_shard_busy_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} is saturated. Add a server, or look for one hot directory in `baton top`."

      - alert: BatonStoreSlow
        expr: histogram_quantile(0.99, rate(baton_server_append_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.instance }}'s appends is {{ $value | humanizeDuration }}, and syncs wait for them."

      - alert: BatonLongMovePause
        expr: histogram_quantile(1, increase(baton_server_move_pause_seconds_bucket[15m])) > 1.1
        labels: {severity: warning}
        annotations:
          summary: "A move from {{ $labels.instance }} paused for over a second. It met a slow store or a takeover."

      - alert: BatonGatewayTurnsCallsAway
        expr: rate(baton_gateway_denied_total[5m]) > 0 or rate(baton_gateway_throttled_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }} a client misbehaves, the store is slow, or the limits are too low."

      - alert: BatonShardWithoutKeepers
        expr: max by (shard) (baton_shard_keepers) == 0 and on () count(baton_keeper_uptime_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} commits through the store, which is slower. It needs keepers on three machines."

      - alert: BatonKeeperSlow
        expr: histogram_quantile(0.99, rate(baton_keeper_sync_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.instance }}'s syncs is {{ $value | humanizeDuration }}, and changes wait for them."

      - alert: BatonKeeperFilling
        expr: baton_keeper_undrained_bytes / baton_keeper_room_bytes > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The ring of {{ $labels.instance }} is {{ $value | humanizePercentage }} full of records that the store may lack."

      - alert: BatonKeeperDiskDamaged
        expr: baton_keeper_ring_was_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its ring damaged, and began anew. Check its disk, and restart it."
