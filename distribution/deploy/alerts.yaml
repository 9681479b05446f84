# Prometheus alert rules for table servers that the job `tablelog` scrapes.
# A labelled counter appears at its first event, which rate() misses and `unless ... offset` finds.
groups:
  - name: tablelog
    rules:
      - alert: TablelogServerDown
        expr: up{job="tablelog"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          description: >-
            Start it, or run `tablelog servers --remove` if it is gone for good.
      - alert: TablelogStorageErrors
        expr: rate(tablelog_request_failures_total{code="storage_unavailable"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          description: >-
            On one server, read its /readyz, and check its network and permissions. On all servers,
            wait: writers retry, and no lease expires meanwhile.
      - alert: TablelogInternalErrors
        expr: >-
          rate(tablelog_request_failures_total{code="internal"}[5m]) > 0 or
          (tablelog_request_failures_total{code="internal"} > 0 unless
          tablelog_request_failures_total{code="internal"} offset 5m)
        labels: {severity: critical}
        annotations:
          description: >-
            Read the server's log, and run `tablelog verify`. Look for deleted log objects. Never
            edit a table's log.
      - alert: TablelogOverload
        expr: rate(tablelog_request_failures_total{code="overloaded"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            For reads, allow staleness, or add servers and raise `setReadServerCount`. For commits,
            add heap, or commit larger batches.
      - alert: TablelogPendingRequests
        expr: tablelog_pending_commits > 4000 or tablelog_pending_reads > 4000
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Act as for TablelogOverload. The threshold should be 500 for each processor.
      - alert: TablelogDeniedRequests
        expr: rate(tablelog_request_failures_total{code="permission_denied"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Find the job with a revoked token or a missing right.
      - alert: TablelogSlowCommits
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(tablelog_request_duration_seconds_bucket{method="commit"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Check storage latency and jvm_gc_collection_seconds. If the status page's committer
            keeps changing, look for direct writers or differing server lists.
      - alert: TablelogSlowBatches
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(tablelog_request_duration_seconds_bucket{method="batch"}[5m]))) > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Upserts or small appends wait in the sequencer. The status page's batch latency names the
            table. Check storage latency, the sequencer's cores, and statements on the same rows.
      - alert: TablelogSequencerFailover
        expr: >-
          rate(tablelog_sequencer_batches_total{outcome="unavailable"}[5m]) > 0 or
          delta(tablelog_sequencer_starts[1h]) > 3
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Read the server's log. Give the sequencer more heap or its own machine.
      - alert: TablelogConflicts
        expr: >-
          increase(tablelog_commits_total{outcome="conflict"}[1h]) > 100 unless
          increase(tablelog_commits_total{outcome="conflict"}[1h]) <= 100 + 3 *
          increase(tablelog_commits_total{outcome="conflict"}[1h] offset 1d)
        for: 30m
        labels: {severity: info}
        annotations:
          description: >-
            The status page names the versions and files. Narrow the job's predicate, or let it
            reserve.
      - alert: TablelogLongHolds
        expr: >-
          rate(tablelog_hold_duration_seconds_count{outcome="expired"}[1h]) > 0 or
          (tablelog_hold_duration_seconds_count{outcome="expired"} > 0 unless
          tablelog_hold_duration_seconds_count{outcome="expired"} offset 1h)
        labels: {severity: info}
        annotations:
          description: >-
            A statement's last round outlasted its lock, or its process stopped. The log line "A hold ended" names the
            table. Give that statement's driver more cores.
      - alert: TablelogExpiredWriters
        expr: >-
          rate(tablelog_commits_total{outcome="lease_closed"}[1h]) > 0 or
          (tablelog_commits_total{outcome="lease_closed"} > 0 unless
          tablelog_commits_total{outcome="lease_closed"} offset 1h)
        labels: {severity: info}
        annotations:
          description: >-
            A job was paused beyond its lease timeout, and must write its files again. Consider a
            longer timeout.
      - alert: TablelogCheckpointLag
        expr: tablelog_checkpoint_lag_objects > 5000
        for: 10m
        labels: {severity: warning}
        annotations:
          description: >-
            Cold starts get slower. Read the server's log, and run `tablelog checkpoint`.
      - alert: TablelogCleanupLag
        expr: tablelog_cleanup_lag_seconds > 3600
        labels: {severity: warning}
        annotations:
          description: >-
            Read the log line "Cleanup failed". Usual causes are a wrong clock and a missing delete
            permission.
      - alert: TablelogCompactionLag
        expr: >-
          min_over_time(tablelog_compaction_due_partitions[15m]) >
          max_over_time(tablelog_compaction_due_partitions[15m] offset 30m)
        for: 30m
        labels: {severity: warning}
        annotations:
          description: >-
            Read the log lines "Maintenance of table". If there are none, add workers.
      - alert: TablelogLatePurge
        expr: tablelog_purge_deadline_seconds < time()
        for: 10m
        labels: {severity: critical}
        annotations:
          description: >-
            Act as for TablelogCompactionLag.
      - alert: TablelogLateErasure
        expr: tablelog_erasure_deadline_seconds < time()
        for: 10m
        labels: {severity: critical}
        annotations:
          description: >-
            The log line "Erasure is delayed" names the cause.
      - alert: TablelogDelayedErasure
        expr: tablelog_erasure_delays > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          description: >-
            The log line "Erasure is delayed" names the cause.
      - alert: TablelogLeaseGrowth
        expr: >-
          min_over_time(tablelog_open_leases[1h]) > max_over_time(tablelog_open_leases[1h] offset
          2h)
        for: 3h
        labels: {severity: info}
        annotations:
          description: >-
            A job does not close its transactions. `tablelog leases` shows the owners.
      - alert: TablelogFullCache
        expr: >-
          tablelog_cache_bytes > 0.95 * tablelog_cache_limit_bytes and on (instance)
          histogram_quantile(0.99, sum by (instance, le)
          (rate(tablelog_request_duration_seconds_bucket{method="read"}[5m]))) > 1
        for: 30m
        labels: {severity: info}
        annotations:
          description: >-
            Add heap or servers.
