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
