# Example Prometheus rules. Scrape every server as the job "deltaforge", with the read token if there is one.
# Set the first threshold from your own schedule.
groups:
  - name: deltaforge
    rules:
      - alert: DeltaForgeOutputIsStale
        expr: max by (job) (deltaforge_pending_age_seconds) > 45 * 60
        annotations:
          summary: A batch has waited 45 minutes to be published. See `deltaforge status`.
      - alert: DeltaForgeRunsAreFailing
        expr: max by (job) (deltaforge_failed_runs_in_a_row) >= 3
        annotations:
          summary: Three runs have failed in a row. Batches stay pending. `deltaforge status` says why.
      - alert: DeltaForgeCheckHoldsAVersion
        expr: max by (job) (deltaforge_holds) > 0
        annotations:
          summary: A result has failed a check of the job. `deltaforge status` shows why, and how to approve it.
      - alert: DeltaForgeTableHasShrunk
        expr: max by (job, table) (deltaforge_table_rows) < 0.8 * max by (job, table) (max_over_time(deltaforge_table_rows[1d]))
        annotations:
          summary: This table has lost over a fifth of its rows within a day.
      - alert: DeltaForgeInputIsSilent
        expr: min by (job, input) (deltaforge_last_batch_age_seconds) > 2 * 3600
        annotations:
          summary: This input has had no batch for two hours. Look at its producer.
      - alert: DeltaForgeConnectorHasStopped
        expr: deltaforge_connector_failing == 1 or deltaforge_connector_paused == 1
        for: 5m
        annotations:
          summary: A source or sink has stopped, or is paused. `deltaforge status` says why, and what resumes it.
      - alert: DeltaForgeHasQuarantinedRecords
        expr: max by (job) (delta(deltaforge_quarantined_records[1h])) > 0
        annotations:
          summary: More input records are in quarantine than an hour ago. `deltaforge quarantined` lists them.
      - alert: DeltaForgeDeploymentFailed
        expr: max by (job) (deltaforge_deployment_failed) == 1
        annotations:
          summary: The newest deployment failed or was cancelled, and the old job stays live. See `deltaforge status`.
      - alert: DeltaForgeConsumerLags
        expr: max by (job, consumer) (deltaforge_consumer_lag_seconds) > 900
        annotations:
          summary: A sink or a named consumer is over 15 minutes behind. See `deltaforge status`.
      - alert: DeltaForgeServerIsDown
        expr: up{job="deltaforge"} == 0
        for: 1m
        annotations:
          summary: This server does not answer. If none does, no other rule here can fire.
      - alert: DeltaForgeHasNoLeader
        expr: sum by (job) (deltaforge_leader) == 0
        for: 1m
        annotations:
          summary: No server leads, so nothing is published. Check that the servers can write to the store.
      - alert: DeltaForgeCannotReachItsStorage
        expr: deltaforge_storage_up == 0
        for: 1m
        annotations:
          summary: This server cannot confirm the latest version, and refuses to show it.
      - alert: DeltaForgeIsTurningRequestsAway
        expr: sum by (job) (rate(deltaforge_http_requests_seconds_count{status=~"429|503"}[5m])) > 1
        for: 10m
        annotations:
          summary: Servers keep answering 429 or 503. Add one, or look at the storage.
      - alert: DeltaForgeStorageHasLostFiles
        expr: max by (job) (deltaforge_storage_lost_blocks) > 0
        for: 2m
        annotations:
          summary: HDFS has lost files. `deltaforge cluster status` names those that cannot be recomputed. Bring back their disks, or run `deltaforge repair`.
