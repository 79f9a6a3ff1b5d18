rule_files: [../../../packaging/monitoring/prometheus-alerts.yml]
tests:
  - name: a mount's first error, also before its first scrape
    interval: 1m
    input_series:
      - {series: 'sparsefs_io_errors_total{instance="scraped"}', values: "0x60 1x60"}
      - {series: 'sparsefs_io_errors_total{instance="new"}', values: "_x61 1x60"}
      - {series: 'sparsefs_io_errors_total{instance="old error, scrape gap"}', values: "1x30 _x30 1x60"}
    alert_rule_test:
      - eval_time: 63m
        alertname: SparsefsApplicationErrors
        exp_alerts:
          - exp_labels: {severity: critical, instance: scraped}
            exp_annotations: {summary: "Applications on scraped got EIO; the mount's log has the cause."}
          - exp_labels: {severity: critical, instance: new}
            exp_annotations: {summary: "Applications on new got EIO; the mount's log has the cause."}
      - {eval_time: 80m, alertname: SparsefsApplicationErrors, exp_alerts: []}

  - name: a first pass that takes 40 minutes, after the first start and after a restart
    interval: 1m
    input_series:
      - series: 'sparsefs_maintenance_last_success_timestamp_seconds{task="collection"}'
        values: "_x100 0x39 8400+60x59 0x39 14400+60x60"
    alert_rule_test:
      - {eval_time: 139m, alertname: SparsefsMaintenanceStalled, exp_alerts: []}
      - {eval_time: 239m, alertname: SparsefsMaintenanceStalled, exp_alerts: []}

  - name: a killed writer's draft
    interval: 1m
    input_series:
      - {series: 'sparsefs_unfinished_saves_total{instance="host"}', values: "0x20 1x30"}
    alert_rule_test:
      - eval_time: 22m
        alertname: SparsefsUnfinishedSave
        exp_alerts:
          - exp_labels: {severity: warning, instance: host}
            exp_annotations: {summary: "A killed writer on host left a draft; the mount's log names the file."}
      - {eval_time: 40m, alertname: SparsefsUnfinishedSave, exp_alerts: []}

  - name: an unsynced close that no rename publishes
    interval: 1m
    input_series:
      - {series: 'sparsefs_unsynced_closes_total{instance="host"}', values: "0x20 1x19 2x20"}
      - {series: 'sparsefs_published_drafts_total{instance="host"}', values: "0x21 1x40"}
    alert_rule_test:
      - {eval_time: 28m, alertname: SparsefsUnsyncedSave, exp_alerts: []}
      - eval_time: 48m
        alertname: SparsefsUnsyncedSave
        exp_alerts:
          - exp_labels: {severity: warning, instance: host}
            exp_annotations: {summary: "A save on host lacks its fsync; the mount's log names the file."}

  - name: no success after a restart
    interval: 1m
    input_series:
      - series: 'sparsefs_maintenance_last_success_timestamp_seconds{task="collection"}'
        values: "0+60x99 0x200"
    alert_rule_test:
      - eval_time: 180m
        alertname: SparsefsMaintenanceStalled
        exp_alerts:
          - exp_labels: {severity: critical, task: collection}
            exp_annotations: {summary: "No maintenance pass collection has succeeded for an hour."}

  - name: a draft that could not be saved
    interval: 1m
    input_series:
      - {series: 'sparsefs_lost_drafts_total{instance="host"}', values: "0x20 1x30"}
    alert_rule_test:
      - eval_time: 22m
        alertname: SparsefsLostDraft
        exp_alerts:
          - exp_labels: {severity: critical, instance: host}
            exp_annotations: {summary: "Unsynced writes on host could not be saved as a draft."}
      - {eval_time: 40m, alertname: SparsefsLostDraft, exp_alerts: []}

  - name: a diverged member, until its old data is deleted
    interval: 1m
    input_series:
      - {series: 'sparsefs_meta_diverged{instance="meta-0"}', values: "0x50"}
      - {series: 'sparsefs_meta_diverged{instance="meta-1"}', values: "0x10 1x29 0x10"}
    alert_rule_test:
      - eval_time: 40m
        alertname: SparsefsMetadataDiverged
        exp_alerts:
          - exp_labels: {severity: critical, instance: meta-1}
            exp_annotations: {summary: "The etcd data of meta-1 differed from that of the other members."}
      - {eval_time: 42m, alertname: SparsefsMetadataDiverged, exp_alerts: []}

  - name: a corrupt metadata record
    interval: 1m
    input_series:
      - {series: 'sparsefs_etcd_corrupt_records_total{instance="host"}', values: "0x20 1x30"}
    alert_rule_test:
      - eval_time: 22m
        alertname: SparsefsMetadataCorrupt
        exp_alerts:
          - exp_labels: {severity: critical, instance: host}
            exp_annotations: {summary: "host read a corrupt record; its log names the etcd member."}
      - {eval_time: 40m, alertname: SparsefsMetadataCorrupt, exp_alerts: []}

  - name: a failed disk, but not one that hangs for one scrape
    interval: 1m
    input_series:
      - {series: 'sparsefs_node_disk_unusable{instance="store-0"}', values: "0x10 1x10"}
      - {series: 'sparsefs_node_disk_unusable{instance="store-1"}', values: "0x11 1 0x10"}
    alert_rule_test:
      - eval_time: 12m
        alertname: SparsefsStoreDiskUnusable
        exp_alerts:
          - exp_labels: {severity: warning, instance: store-0}
            exp_annotations: {summary: "The disk of store node store-0 has failed or is hung."}

  - name: a missing member of the anchor, but not one that is replaced
    interval: 1m
    input_series:
      - {series: 'sparsefs_anchor_members{instance="maintenance-0"}', values: "5x20"}
      - {series: 'sparsefs_anchor_working_members{instance="maintenance-0"}', values: "5 4 5x7 4x10"}
    alert_rule_test:
      - {eval_time: 8m, alertname: SparsefsAnchorMemberMissing, exp_alerts: []}
      - eval_time: 18m
        alertname: SparsefsAnchorMemberMissing
        exp_alerts:
          - exp_labels: {severity: warning, instance: maintenance-0}
            exp_annotations: {summary: "The anchor lacks a member, and no store node can take its place."}

  - name: slow deletions, but not on a node that deletes nothing
    interval: 1m
    input_series:
      - {series: 'sparsefs_node_deletion_load{instance="slow"}', values: "0.6x60"}
      - {series: 'sparsefs_node_swept_bytes_total{instance="slow"}', values: "0+1000x60"}
      - {series: 'sparsefs_node_deletion_load{instance="idle"}', values: "0.6x60"}
      - {series: 'sparsefs_node_swept_bytes_total{instance="idle"}', values: "1000x60"}
      - {series: 'sparsefs_node_deletion_load{instance="fast"}', values: "0.4x60"}
      - {series: 'sparsefs_node_swept_bytes_total{instance="fast"}', values: "0+1000x60"}
    alert_rule_test:
      - {eval_time: 25m, alertname: SparsefsSlowDeletions, exp_alerts: []}
      - eval_time: 35m
        alertname: SparsefsSlowDeletions
        exp_alerts:
          - exp_labels: {severity: warning, instance: slow}
            exp_annotations: {summary: "The disk of store node slow may not delete garbage as fast as it arrives."}

  - name: a compression failure before the mount's first scrape, until the mount restarts
    interval: 1m
    input_series:
      - {series: 'sparsefs_compression_failures_total{instance="healthy"}', values: "0x70"}
      - {series: 'sparsefs_compression_failures_total{instance="faulty"}', values: "1x60 0x10"}
    alert_rule_test:
      - eval_time: 60m
        alertname: SparsefsCompressionFailure
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty}
            exp_annotations: {summary: "A chunk that faulty encoded failed its check; test that host's memory."}
      - {eval_time: 62m, alertname: SparsefsCompressionFailure, exp_alerts: []}

  - name: lost closes, commits and locks, and a reload that resets the counters
    interval: 1m
    input_series:
      - {series: 'sparsefs_lost_closes_total{instance="host"}', values: "0x20 1x20 0x10"}
      - {series: 'sparsefs_conflicting_commits_total{instance="host"}', values: "0x20 1x20 0x10"}
      - {series: 'sparsefs_lock_revocations_total{instance="host"}', values: "0x20 1x20 0x10"}
    promql_expr_test:
      - eval_time: 22m
        expr: &firing_alerts count by (alertname, instance) (ALERTS{alertstate="firing", instance!=""})
        exp_samples:
          - {labels: '{alertname="SparsefsLostClose", instance="host"}', value: 1}
          - {labels: '{alertname="SparsefsConflictingCommit", instance="host"}', value: 1}
          - {labels: '{alertname="SparsefsLostLocks", instance="host"}', value: 1}
      - {eval_time: 45m, expr: *firing_alerts, exp_samples: []}

  - name: nodes that are down, not ready or nearly full
    interval: 1m
    input_series:
      - {series: 'up{job="sparsefs", instance="down"}', values: "0x20"}
      - {series: 'up{job="sparsefs", instance="restarting"}', values: "1x17 0x2"}
      - {series: 'sparsefs_node_ready{instance="not ready"}', values: "0x20"}
      - {series: 'sparsefs_meta_database_bytes{instance="meta"}', values: "81x20 79x20"}
      - {series: 'sparsefs_meta_quota_bytes{instance="meta"}', values: "100x41"}
      - {series: 'sparsefs_node_available_bytes{instance="store"}', values: "9x20 11x20"}
      - {series: 'sparsefs_node_used_bytes{instance="store"}', values: "91x20 89x20"}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing_alerts
        exp_samples:
          - {labels: '{alertname="SparsefsNodeDown", instance="down"}', value: 1}
          - {labels: '{alertname="SparsefsNodeDown", instance="not ready"}', value: 1}
          - {labels: '{alertname="SparsefsMetadataNearQuota", instance="meta"}', value: 1}
          - {labels: '{alertname="SparsefsStoreNodeNearlyFull", instance="store"}', value: 1}
      - {eval_time: 40m, expr: *firing_alerts, exp_samples: []}

  - name: a healthy cluster that then loses its leader and fragments, and flushes slowly
    interval: 1m
    input_series:
      - {series: 'sparsefs_maintenance_last_success_timestamp_seconds{task="repair"}', values: "0+60x80"}
      - {series: sparsefs_meta_has_leader, values: "1x40 0x40"}
      - {series: sparsefs_repair_degraded_chunks, values: "0x40 5x40"}
      - {series: sparsefs_repair_incomplete_chunks, values: "0x40 1x40"}
      - {series: 'sparsefs_flush_total_seconds_bucket{le="16"}', values: "0+1x40 40x40"}
      - {series: 'sparsefs_flush_total_seconds_bucket{le="32"}', values: "0+1x81"}
      - {series: 'sparsefs_flush_total_seconds_bucket{le="+Inf"}', values: "0+1x81"}
    promql_expr_test:
      - {eval_time: 40m, expr: ALERTS, exp_samples: []}
      - eval_time: 80m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="SparsefsMetadataWithoutLeader"}', value: 1}
          - {labels: '{alertname="SparsefsReducedRedundancy"}', value: 1}
          - {labels: '{alertname="SparsefsUnreadableChunks"}', value: 1}
          - {labels: '{alertname="SparsefsSlowFlushes"}', value: 1}
