# Only the active manager exports cluster metrics. The rules aggregate over `instance`, so that a
# failover neither resolves an alert nor restarts its `for` period.
groups:
  - name: talvik
    rules:
      - alert: TalvikNoActiveManager
        expr: absent(talvik_manager_active == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No manager is active. Check the managers and the etcd members.

      - alert: TalvikNoStandbyManager
        expr: sum by (job) (up{job="talvik"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Only one manager is running. Restart the others.

      - alert: TalvikOutcomeLogUnavailable
        expr: min by (job) (talvik_commit_age_seconds) > 2
        labels: {severity: critical}
        annotations:
          summary: No outcome can be committed. Restore a majority of the etcd members.

      - alert: TalvikStall
        expr: max by (job) (talvik_alarm{code=~"stall|trigger_unreachable", severity="critical"})
        labels: {severity: critical}
        annotations:
          summary: The run makes no progress. `talvik status` names the node.

      - alert: TalvikDeadTime
        expr: >
          sum by (job) (rate(talvik_dead_time_seconds_total[1m]))
          / sum by (job) (rate(talvik_active_time_seconds_total[1m])) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Dead time is {{ $value | humanizePercentage }}. `talvik status` names the cause.

      - alert: TalvikLateDecisions
        expr: max by (job) (talvik_latency_max_seconds) > 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Decisions take longer than 250 ms.

      # The count survives a failover, but a new manager's series begins with it. So the series are
      # joined first, and last_over_time bridges an outage of all managers. The first term has the
      # step evaluation_interval, and so only one sample at the default of 1m. The second covers that.
      - alert: TalvikIncompleteEvents
        expr: >
          increase(last_over_time(
          (max by (job) (talvik_outcomes_total{outcome="incomplete"}))[1h:])[1m:]) > 0
          or increase(last_over_time(
          (max by (job) (talvik_outcomes_total{outcome="incomplete"}))[1h:5s])[65s:5s]) > 0
        labels: {severity: warning}
        annotations:
          summary: Events are being stored incomplete.

      - alert: TalvikBadData
        expr: >
          max by (job, code) (talvik_alarm{
          code=~"fragments_missing|readout_desynchronized|selection_errors|filter_failing|path_.*"})
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: The alarm {{ $labels.code }} is raised. `talvik status` names the cause.

      - alert: TalvikDataLoss
        expr: max by (job, code) (talvik_alarm{code=~"data_loss|ledger_loss|copies_unavailable"})
        labels: {severity: critical}
        annotations:
          summary: No live storage node has a copy of some data. `talvik status` says which.

      - alert: TalvikReadoutDown
        expr: max by (job) (talvik_nodes{role="readout", state="down"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} readouts are down. Restart or mask them."

      - alert: TalvikTriggerHeld
        expr: max by (job) (talvik_failed_sources{response="hold"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} failed sources hold the trigger. Repair or mask them."

      - alert: TalvikReadoutLag
        expr: max by (job, node) (talvik_readout_lag_seconds) > 0.04
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lags by {{ $value | humanizeDuration }}."

      - alert: TalvikSingleCopy
        expr: >
          sum by (job) (talvik_storage_single_copy_batches + talvik_storage_missing_batches) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Saved events have only one copy. Stop no storage node until they are repaired.

      - alert: TalvikTransferBacklog
        expr: max by (job) (talvik_alarm{code="transfer_backlog"})
        labels: {severity: warning}
        annotations:
          summary: The transfer has stopped, or is too slow. Read the errors of `talvik transfer`.

      - alert: TalvikDiskFilling
        expr: max by (job, node) (predict_linear(talvik_storage_free_bytes[10m], 3600)) < 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} will be full within an hour. Move runs off and prune them."

      - alert: TalvikDiskUnwritable
        expr: max by (job) (talvik_nodes{role="storage", state="unwritable"}) > 0
        labels: {severity: critical}
        annotations:
          summary: The disk of a storage node is full or failing.
