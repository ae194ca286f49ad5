# The labels `cluster`, `node`, `role` and `partition` come from `kiroa targets`.
# docs/monitoring.md says what to do about each alert.
groups:
  - name: kiroa
    rules:
      - alert: KiroaDivergence
        expr: max by (cluster) (kiroa_divergence) == 1
        labels: {severity: critical}
        annotations:
          summary: Replicas or attempts disagree, so commits have stopped.

      - alert: KiroaStalled
        expr: max by (cluster) (kiroa_coordinator_stalled) == 1
        labels: {severity: critical}
        annotations:
          summary: Pending blocks make no progress.

      - alert: KiroaNotReady
        expr: count by (cluster) (up{job="kiroa"}) unless on (cluster) kiroa_coordinator_ready == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No coordinator can take blocks.

      # The counter has no series while every coordinator is down.
      - alert: KiroaNoCommits
        expr: |
          sum by (cluster) (increase(kiroa_committed_blocks_total[1m])) == 0
            or count by (cluster) (up{job="kiroa"})
              unless sum by (cluster) (increase(kiroa_committed_blocks_total[1m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: No block was committed for two minutes.

      # The threshold must be the bound of a bucket.
      - alert: KiroaSlowCommits
        expr: |
          histogram_quantile(0.99, sum by (cluster, le) (
            rate(kiroa_stage_seconds_bucket{role="coordinator", stage="committed"}[2m])
          )) > 0.3
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The p99 commit time is above 300 ms.

      - alert: KiroaFrequentRetries
        expr: sum by (cluster) (rate(kiroa_attempt_retries_total[2m])) > 0.1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: More than one attempt is retried every 10 s.

      - alert: KiroaDivergentCopies
        expr: sum by (cluster) (increase(kiroa_divergent_copies_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Two shards gave different results for one slice.

      - alert: KiroaFrequentBackups
        expr: |
          sum by (cluster) (rate(kiroa_backup_slices_total[2m]))
            > 0.5 * sum by (cluster) (rate(kiroa_committed_blocks_total[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than one slice is late for every two blocks.

      - alert: KiroaLinkRelayed
        expr: max by (cluster, node, peer) (kiroa_link_relayed_peers) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} reaches {{ $labels.peer }} only through a relay."

      - alert: KiroaNodeDown
        expr: max by (cluster, node) (up{job="kiroa"}) == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."

      - alert: KiroaNodeRestarting
        expr: max by (cluster, node) (resets(kiroa_cpu_microseconds_total[15m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} restarted {{ $value }} times in 15 minutes."

      - alert: KiroaShardsUnused
        expr: |
          count by (cluster) (up{job="kiroa", role="shard"})
            - max by (cluster) (kiroa_usable_shards and kiroa_coordinator_active == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shards that receive no work: {{ $value }}."

      - alert: KiroaPartitionDegraded
        expr: |
          count by (cluster, partition) (
            up{job="kiroa", role="state"}
              unless on (cluster, node) kiroa_standing{standing="voting"} == 1
          )
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Replicas of partition {{ $labels.partition }} that do not vote: {{ $value }}."

      # A replica that is cut off reports no lag of its own, so this compares heights. The offset
      # exceeds the time between two nodes' scrapes.
      - alert: KiroaReplicaLagging
        expr: |
          max by (cluster) (kiroa_committed_height offset 15s)
            - on (cluster) group_right () max by (cluster, node) (kiroa_durable_height) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is at least {{ $value }} blocks behind."

      - alert: KiroaDamagedFiles
        expr: |
          kiroa_damaged_files > 0 or kiroa_quarantined_files > 0
            or increase(kiroa_found_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has or had a damaged file."

      - alert: KiroaDiskSpaceLow
        expr: |
          min by (cluster, node) (
            kiroa_disk_free_bytes{role=~"state|spare"} < 0.1 * kiroa_disk_size_bytes
              or predict_linear(kiroa_disk_free_bytes{role=~"state|spare"}[1h], 6 * 3600) < 0
                and kiroa_disk_free_bytes offset 1h
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full, or will be within six hours."

      - alert: KiroaMemoryLow
        expr: kiroa_resident_bytes > 0.85 * kiroa_memory_share_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} uses over 85% of its share of the host's memory."

      - alert: KiroaIndexMemoryLow
        expr: |
          max by (cluster, node) (
            kiroa_store_bytes{part="index"} > ignoring (part) 0.6 * kiroa_store_limit_bytes
              or predict_linear(kiroa_store_bytes{part="index"}[1d], 7 * 86400)
                  > ignoring (part) 0.6 * kiroa_store_limit_bytes
                and ignoring (part) kiroa_store_bytes{part="resident"} offset 1d == 0
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The index of {{ $labels.node }} is near its memory limit, or will be within a week."

      - alert: KiroaConfigNotLoaded
        expr: |
          max by (cluster, node) (
            kiroa_config_reload_failure == 1
              or kiroa_config_revision < on (cluster) group_left () max by (cluster) (kiroa_config_revision)
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not loaded the latest nodes and credentials."

      - alert: KiroaReplicaChangeIncomplete
        expr: max by (cluster) (kiroa_config_incomplete_replica_change) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A change of the replicas has not been completed for an hour.

      - alert: KiroaOtherHistory
        expr: max by (cluster, node) (kiroa_transport_mismatched_connections) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} and a peer have different histories."

      - alert: KiroaJobBacklog
        expr: max by (cluster, node, class) (kiroa_queued_jobs) > 16
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} {{ $labels.class }} jobs wait for a thread on {{ $labels.node }}."

      - alert: KiroaFrequentResends
        expr: |
          sum by (cluster, node) (rate(kiroa_link_resends_total[2m]))
            / sum by (cluster, node) (rate(kiroa_link_messages_total[2m])) > 0.1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} resends more than 10% of its messages."

      # A backup that is not running has no age.
      - alert: KiroaBackupStale
        expr: |
          max by (cluster, instance) (kiroa_backup_age_seconds) > 300
            or max by (cluster, instance) (max_over_time(up{job="kiroa-backup"}[5m])) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The backup of {{ $labels.instance }} is more than 5 minutes old."
