groups:
  - name: sparsefs
    rules:
      - alert: SparsefsNodeDown
        expr: up{job="sparsefs"} == 0 or sparsefs_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready."}
      - alert: SparsefsMetadataWithoutLeader
        expr: max(sparsefs_meta_has_leader) == 0 or absent(sparsefs_meta_has_leader)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "etcd has no leader, so no file can be opened or committed."}
      - alert: SparsefsMetadataNearQuota
        expr: sparsefs_meta_database_bytes / sparsefs_meta_quota_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The database of {{ $labels.instance }} is above 80% of meta_node.quota."}
      - alert: SparsefsMetadataDiverged
        expr: sparsefs_meta_diverged == 1
        labels: {severity: critical}
        annotations: {summary: "The etcd data of {{ $labels.instance }} differed from that of the other members."}
      - alert: SparsefsMetadataCorrupt
        expr: increase(sparsefs_etcd_corrupt_records_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} read a corrupt record; its log names the etcd member."}
      - alert: SparsefsApplicationErrors
        # increase() cannot see an error from before the mount's first scrape.
        expr: >-
          increase(sparsefs_io_errors_total[10m]) > 0
          or (sparsefs_io_errors_total > 0 unless max_over_time(sparsefs_io_errors_total[1d] offset 10m))
        labels: {severity: critical}
        annotations: {summary: "Applications on {{ $labels.instance }} got EIO; the mount's log has the cause."}
      - alert: SparsefsLostClose
        expr: increase(sparsefs_lost_closes_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Writes of a closed file on {{ $labels.instance }} did not become its head."}
      - alert: SparsefsUnfinishedSave
        expr: increase(sparsefs_unfinished_saves_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A killed writer on {{ $labels.instance }} left a draft; the mount's log names the file."}
      - alert: SparsefsUnsyncedSave
        expr: increase(sparsefs_unsynced_closes_total[10m]) > increase(sparsefs_published_drafts_total[10m])
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A save on {{ $labels.instance }} lacks its fsync; the mount's log names the file."}
      - alert: SparsefsLostDraft
        expr: increase(sparsefs_lost_drafts_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Unsynced writes on {{ $labels.instance }} could not be saved as a draft."}
      - alert: SparsefsConflictingCommit
        expr: increase(sparsefs_conflicting_commits_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A commit on {{ $labels.instance }} dropped a newer commit; the mount's log names both."}
      - alert: SparsefsLostLocks
        expr: increase(sparsefs_lock_revocations_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not reach etcd in time, and lost its file locks."}
      - alert: SparsefsCompressionFailure
        # Faulty memory stays faulty, so this fires until the mount restarts.
        expr: sparsefs_compression_failures_total > 0
        labels: {severity: critical}
        annotations: {summary: "A chunk that {{ $labels.instance }} encoded failed its check; test that host's memory."}
      - alert: SparsefsSlowFlushes
        expr: histogram_quantile(0.99, sum by (le) (rate(sparsefs_flush_total_seconds_bucket[10m]))) > 20
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The p99 time of fsync and close is above 20 s."}
      - alert: SparsefsStoreNodeNearlyFull
        expr: sparsefs_node_available_bytes / (sparsefs_node_available_bytes + sparsefs_node_used_bytes) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Store node {{ $labels.instance }} has under 10% of its space left."}
      - alert: SparsefsStoreDiskUnusable
        expr: sparsefs_node_disk_unusable == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The disk of store node {{ $labels.instance }} has failed or is hung."}
      - alert: SparsefsAnchorMemberMissing
        expr: sparsefs_anchor_working_members < sparsefs_anchor_members
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The anchor lacks a member, and no store node can take its place."}
      - alert: SparsefsSlowDeletions
        expr: sparsefs_node_deletion_load > 0.5 and rate(sparsefs_node_swept_bytes_total[30m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of store node {{ $labels.instance }} may not delete garbage as fast as it arrives."}
      - alert: SparsefsReducedRedundancy
        expr: max(sparsefs_repair_degraded_chunks) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} chunks lack full redundancy; run sparsefs status."}
      - alert: SparsefsUnreadableChunks
        expr: max(sparsefs_repair_incomplete_chunks) > 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} chunks have too few fragments; sparsefs fsck names the damaged files."}
      - alert: SparsefsMaintenanceStalled
        # The gauge is 0 from the start of the process until its first success.
        expr: >-
          (time() - max by (task) (max_over_time(sparsefs_maintenance_last_success_timestamp_seconds[1h])) > 3600
          and on (task) max_over_time(sparsefs_maintenance_last_success_timestamp_seconds[1d] offset 1h))
          or absent(sparsefs_maintenance_last_success_timestamp_seconds)
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "No maintenance pass {{ $labels.task }} has succeeded for an hour."}
