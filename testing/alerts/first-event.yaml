# A server creates a labelled series at its first event, so the series starts at 1.
# Run with `promtool test rules`.
rule_files:
  - ../../distribution/deploy/alerts.yaml
tests:
  - interval: 1m
    input_series:
      - series: tablelog_request_failures_total{code="internal"}
        values: _x9 1x200
      - series: tablelog_hold_duration_seconds_count{outcome="expired"}
        values: _x9 1x200
      - series: tablelog_commits_total{outcome="lease_closed"}
        values: _x9 1x200
      - series: tablelog_commits_total{outcome="conflict"}
        values: _x9 1+5x60 301x140
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="TablelogInternalErrors"}', value: 1}
          - {labels: '{alertname="TablelogLongHolds"}', value: 1}
          - {labels: '{alertname="TablelogExpiredWriters"}', value: 1}
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="TablelogConflicts"}', value: 1}
      - expr: ALERTS
        eval_time: 180m
        exp_samples: []
