# Run with `promtool test rules monitoring/alerts_test.yml`. Series that must not fire stand beside
# those that must.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - interval: 15s
    input_series:
      - series: kiroa_divergence{cluster="a"}
        values: 0x3 1x3
    alert_rule_test:
      - {alertname: KiroaDivergence, eval_time: 15s, exp_alerts: []}
      - alertname: KiroaDivergence
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, cluster: a}
            exp_annotations: {summary: "Replicas or attempts disagree, so commits have stopped."}

  - interval: 15s
    input_series:
      - series: up{job="kiroa", cluster="a", node="coordinator-0"}
        values: 1x3 0x10
      - series: kiroa_coordinator_ready{cluster="a", node="coordinator-0"}
        values: 1x3 stale
      - series: up{job="kiroa", cluster="b"}
        values: 1x20
      - series: kiroa_coordinator_ready{cluster="b", node="coordinator-0"}
        values: 1x3 0x10
      - series: kiroa_coordinator_ready{cluster="b", node="coordinator-1"}
        values: 0x4 1x10
    alert_rule_test:
      - {alertname: KiroaNotReady, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaNotReady
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: critical, cluster: a}
            exp_annotations: {summary: "No coordinator can take blocks."}

  - interval: 15s
    input_series:
      - series: kiroa_committed_blocks_total{cluster="a"}
        values: 0+50x4 200x20
      - series: kiroa_committed_blocks_total{cluster="b", node="coordinator-0"}
        values: 0x24
      - series: kiroa_committed_blocks_total{cluster="b", node="coordinator-1"}
        values: 0+50x24
    alert_rule_test:
      - {alertname: KiroaNoCommits, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaNoCommits
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "No block was committed for two minutes."}

  - interval: 15s
    input_series:
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="0.256"}
        values: 0+45x24
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="0.512"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="+Inf"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="0.256"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="+Inf"}
        values: 0+50x24
    alert_rule_test:
      - {alertname: KiroaSlowCommits, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaSlowCommits
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "The p99 commit time is above 300 ms."}

  - interval: 15s
    input_series:
      - series: kiroa_attempt_retries_total{cluster="a"}
        values: 0+5x24
      - series: kiroa_attempt_retries_total{cluster="b"}
        values: 0x8 100x16
    alert_rule_test:
      - {alertname: KiroaFrequentRetries, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaFrequentRetries
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "More than one attempt is retried every 10 s."}

  - interval: 15s
    input_series:
      - series: up{job="kiroa", cluster="a", node="shard-0"}
        values: 1 0 1 0x4
      - series: up{job="other", cluster="a", node="other"}
        values: 0x8
    alert_rule_test:
      - {alertname: KiroaNodeDown, eval_time: 30s, exp_alerts: []}
      - alertname: KiroaNodeDown
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0}
            exp_annotations: {summary: "shard-0 does not answer."}

  - interval: 15s
    input_series:
      - series: kiroa_cpu_microseconds_total{cluster="a", node="shard-0"}
        values: 90 5 80 4 70 3 60
    alert_rule_test:
      - {alertname: KiroaNodeRestarting, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaNodeRestarting
        eval_time: 90s
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0}
            exp_annotations: {summary: "shard-0 restarted 3 times in 15 minutes."}

  - interval: 15s
    input_series:
      - series: up{job="kiroa", cluster="a", role="shard", node="shard-0"}
        values: 1x24
      - series: up{job="kiroa", cluster="a", role="shard", node="shard-1"}
        values: 1x24
      - series: kiroa_coordinator_active{cluster="a", node="coordinator-0"}
        values: 1x24
      - series: kiroa_usable_shards{cluster="a", node="coordinator-0"}
        values: 2x11 1x12
      - series: kiroa_coordinator_active{cluster="a", node="coordinator-1"}
        values: 0x24
      - series: kiroa_usable_shards{cluster="a", node="coordinator-1"}
        values: 2x24
    alert_rule_test:
      - {alertname: KiroaShardsUnused, eval_time: 4m, exp_alerts: []}
      - alertname: KiroaShardsUnused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "Shards that receive no work: 1."}

  - interval: 15s
    input_series:
      - series: up{job="kiroa", cluster="a", role="state", partition="0", node="state-0-0"}
        values: 1x16
      - series: up{job="kiroa", cluster="a", role="state", partition="0", node="state-0-1"}
        values: 1x16
      - series: up{job="kiroa", cluster="a", role="state", partition="0", node="state-0-2"}
        values: 0x16
      - series: kiroa_standing{cluster="a", node="state-0-0", standing="voting"}
        values: 1x16
      - series: kiroa_standing{cluster="a", node="state-0-1", standing="voting"}
        values: 0x16
    alert_rule_test:
      - {alertname: KiroaPartitionDegraded, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaPartitionDegraded
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, partition: "0"}
            exp_annotations: {summary: "Replicas of partition 0 that do not vote: 2."}

  - interval: 15s
    input_series:
      - series: kiroa_committed_height{cluster="a", node="coordinator-0"}
        values: 100+50x16
      - series: kiroa_durable_height{cluster="a", node="state-0-0"}
        values: 100x16
      - series: kiroa_durable_height{cluster="a", node="state-0-1"}
        values: 80+50x16
    alert_rule_test:
      - {alertname: KiroaReplicaLagging, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaReplicaLagging
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "state-0-0 is at least 550 blocks behind."}

  - interval: 15s
    input_series:
      - series: kiroa_queued_jobs{cluster="a", node="shard-0", class="bulk"}
        values: 40x16
      - series: kiroa_queued_jobs{cluster="a", node="shard-1", class="bulk"}
        values: 40x5 0 40x9
    alert_rule_test:
      - {alertname: KiroaJobBacklog, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaJobBacklog
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0, class: bulk}
            exp_annotations: {summary: "40 bulk jobs wait for a thread on shard-0."}

  - interval: 15s
    input_series:
      - series: kiroa_link_messages_total{cluster="a", node="shard-0"}
        values: 0+100x24
      - series: kiroa_link_resends_total{cluster="a", node="shard-0"}
        values: 0+20x24
      - series: kiroa_link_messages_total{cluster="a", node="shard-1"}
        values: 0+100x24
      - series: kiroa_link_resends_total{cluster="a", node="shard-1"}
        values: 0+2x24
    alert_rule_test:
      - {alertname: KiroaFrequentResends, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaFrequentResends
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0}
            exp_annotations: {summary: "shard-0 resends more than 10% of its messages."}

  - interval: 1m
    input_series:
      - series: kiroa_resident_bytes{cluster="a", node="state-0-0"}
        values: 800+10x20
      - series: kiroa_memory_share_bytes{cluster="a", node="state-0-0"}
        values: 1000x20
    alert_rule_test:
      - alertname: KiroaMemoryLow
        eval_time: 10m
        exp_alerts: []
      - alertname: KiroaMemoryLow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "state-0-0 uses over 85% of its share of the host's memory."}

  - interval: 5m
    input_series:
      - series: kiroa_store_bytes{cluster="a", node="state-0-0", part="index"}
        values: 700x300
      - series: kiroa_store_bytes{cluster="a", node="state-0-1", part="index"}
        values: 300+0.2x300
      - series: kiroa_store_bytes{cluster="a", node="state-0-1", part="resident"}
        values: 0x300
      - series: kiroa_store_bytes{cluster="a", node="state-0-2", part="index"}
        values: 300x300
      - series: kiroa_store_bytes{cluster="a", node="state-0-2", part="resident"}
        values: 0x300
      - series: kiroa_store_limit_bytes{cluster="a", node="state-0-0"}
        values: 1000x300
      - series: kiroa_store_limit_bytes{cluster="a", node="state-0-1"}
        values: 1000x300
      - series: kiroa_store_limit_bytes{cluster="a", node="state-0-2"}
        values: 1000x300
    alert_rule_test:
      - alertname: KiroaIndexMemoryLow
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "The index of state-0-0 is near its memory limit, or will be within a week."}
      - alertname: KiroaIndexMemoryLow
        eval_time: 25h
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "The index of state-0-0 is near its memory limit, or will be within a week."}
          - exp_labels: {severity: warning, cluster: a, node: state-0-1}
            exp_annotations: {summary: "The index of state-0-1 is near its memory limit, or will be within a week."}

  - interval: 1m
    input_series:
      - series: kiroa_disk_free_bytes{cluster="a", node="state-0-0", role="state"}
        values: 90x80
      - series: kiroa_disk_size_bytes{cluster="a", node="state-0-0", role="state"}
        values: 1000x80
      - series: kiroa_disk_free_bytes{cluster="a", node="state-0-1", role="state"}
        values: 900-4x80
      - series: kiroa_disk_size_bytes{cluster="a", node="state-0-1", role="state"}
        values: 1000x80
      - series: kiroa_disk_free_bytes{cluster="a", node="state-0-2", role="state"}
        values: 500x80
      - series: kiroa_disk_size_bytes{cluster="a", node="state-0-2", role="state"}
        values: 1000x80
    alert_rule_test:
      - alertname: KiroaDiskSpaceLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "The disk of state-0-0 is nearly full, or will be within six hours."}
      - alertname: KiroaDiskSpaceLow
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: state-0-0}
            exp_annotations: {summary: "The disk of state-0-0 is nearly full, or will be within six hours."}
          - exp_labels: {severity: warning, cluster: a, node: state-0-1}
            exp_annotations: {summary: "The disk of state-0-1 is nearly full, or will be within six hours."}

  - interval: 1m
    input_series:
      - series: kiroa_config_revision{cluster="a", node="shard-0"}
        values: 2x10
      - series: kiroa_config_revision{cluster="a", node="shard-1"}
        values: 1x10
      - series: kiroa_config_revision{cluster="a", node="shard-2"}
        values: 1 2x9
      - series: kiroa_config_reload_failure{cluster="a", node="shard-0"}
        values: 1x10
      - series: kiroa_config_reload_failure{cluster="a", node="shard-2"}
        values: 1 0x9
    alert_rule_test:
      - {alertname: KiroaConfigNotLoaded, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaConfigNotLoaded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0}
            exp_annotations: {summary: "shard-0 has not loaded the latest nodes and credentials."}
          - exp_labels: {severity: warning, cluster: a, node: shard-1}
            exp_annotations: {summary: "shard-1 has not loaded the latest nodes and credentials."}

  - interval: 15s
    input_series:
      - series: kiroa_damaged_files{node="state-0-0"}
        values: 0x3 1x10
      - series: kiroa_found_damage_total{node="state-0-1"}
        values: 0x3 1x10
      - series: kiroa_found_damage_total{node="state-0-2"}
        values: 0x14
    alert_rule_test:
      - {alertname: KiroaDamagedFiles, eval_time: 30s, exp_alerts: []}
      - alertname: KiroaDamagedFiles
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, node: state-0-0}
            exp_annotations: {summary: "state-0-0 has or had a damaged file."}
          - exp_labels: {severity: warning, node: state-0-1}
            exp_annotations: {summary: "state-0-1 has or had a damaged file."}

  - interval: 1m
    input_series:
      - series: kiroa_coordinator_stalled{cluster="a"}
        values: 0 1
    alert_rule_test:
      - {alertname: KiroaStalled, eval_time: 30s, exp_alerts: []}
      - alertname: KiroaStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, cluster: a}
            exp_annotations: {summary: "Pending blocks make no progress."}

  - interval: 1m
    input_series:
      - series: kiroa_divergent_copies_total{cluster="a"}
        values: 0 0 1 1
    alert_rule_test:
      - {alertname: KiroaDivergentCopies, eval_time: 1m, exp_alerts: []}
      - alertname: KiroaDivergentCopies
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "Two shards gave different results for one slice."}

  - interval: 1m
    input_series:
      - series: kiroa_backup_slices_total{cluster="a"}
        values: 0+150x10
      - series: kiroa_committed_blocks_total{cluster="a"}
        values: 0+200x10
      - series: kiroa_backup_slices_total{cluster="b"}
        values: 0+20x10
      - series: kiroa_committed_blocks_total{cluster="b"}
        values: 0+200x10
    alert_rule_test:
      - {alertname: KiroaFrequentBackups, eval_time: 3m, exp_alerts: []}
      - alertname: KiroaFrequentBackups
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "More than one slice is late for every two blocks."}

  - interval: 1m
    input_series:
      - series: kiroa_link_relayed_peers{cluster="a", node="shard-0", peer="shard-1"}
        values: 1x10
    alert_rule_test:
      - {alertname: KiroaLinkRelayed, eval_time: 3m, exp_alerts: []}
      - alertname: KiroaLinkRelayed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0, peer: shard-1}
            exp_annotations: {summary: "shard-0 reaches shard-1 only through a relay."}

  # Every coordinator of cluster a is down from 1m.
  - interval: 15s
    input_series:
      - series: up{job="kiroa", cluster="a"}
        values: 1x4 0x20
      - series: kiroa_committed_blocks_total{cluster="a"}
        values: 0+50x4 stale
      - series: up{job="kiroa", cluster="b"}
        values: 1x24
      - series: kiroa_committed_blocks_total{cluster="b"}
        values: 0+50x24
    alert_rule_test:
      - {alertname: KiroaNoCommits, eval_time: 2m, exp_alerts: []}
      - alertname: KiroaNoCommits
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "No block was committed for two minutes."}

  # In cluster a, 2% of the commits take over 300 ms. In cluster b, all take 256 to 300 ms.
  - interval: 15s
    input_series:
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="0.256"}
        values: 0+0x24
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="0.3"}
        values: 0+49x24
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="0.512"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="a", role="coordinator", stage="committed", le="+Inf"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="0.256"}
        values: 0+0x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="0.3"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="0.512"}
        values: 0+50x24
      - series: kiroa_stage_seconds_bucket{cluster="b", role="coordinator", stage="committed", le="+Inf"}
        values: 0+50x24
    alert_rule_test:
      - alertname: KiroaSlowCommits
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: "The p99 commit time is above 300 ms."}

  # Damage at a start precedes the first scrape, so the counter shows no increase.
  - interval: 15s
    input_series:
      - series: kiroa_found_damage_total{node="state-0-0"}
        values: 1x12
      - series: kiroa_quarantined_files{node="state-0-0"}
        values: 5x6 0x6
    alert_rule_test:
      - alertname: KiroaDamagedFiles
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, node: state-0-0}
            exp_annotations: {summary: "state-0-0 has or had a damaged file."}
      - {alertname: KiroaDamagedFiles, eval_time: 3m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: kiroa_config_incomplete_replica_change{cluster="a", node="state-0-0"}
        values: 1x70
      - series: kiroa_transport_mismatched_connections{cluster="a", node="shard-0"}
        values: 4x5 0x5
    alert_rule_test:
      - {alertname: KiroaReplicaChangeIncomplete, eval_time: 50m, exp_alerts: []}
      - alertname: KiroaReplicaChangeIncomplete
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a}
            exp_annotations: {summary: A change of the replicas has not been completed for an hour.}
      - alertname: KiroaOtherHistory
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, node: shard-0}
            exp_annotations: {summary: shard-0 and a peer have different histories.}
      - {alertname: KiroaOtherHistory, eval_time: 8m, exp_alerts: []}

  - interval: 1m
    input_series:
      - series: kiroa_backup_age_seconds{cluster="a", instance="stalled"}
        values: 5+60x9 5x5
      - series: up{job="kiroa-backup", cluster="a", instance="stopped"}
        values: 1 0x8 1x5
    alert_rule_test:
      - {alertname: KiroaBackupStale, eval_time: 4m, exp_alerts: []}
      - alertname: KiroaBackupStale
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, cluster: a, instance: stalled}
            exp_annotations: {summary: The backup of stalled is more than 5 minutes old.}
          - exp_labels: {severity: warning, cluster: a, instance: stopped}
            exp_annotations: {summary: The backup of stopped is more than 5 minutes old.}
      - {alertname: KiroaBackupStale, eval_time: 12m, exp_alerts: []}
