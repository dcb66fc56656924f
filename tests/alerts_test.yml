# For `promtool test rules`: no example rule fires on a healthy node, and all fire on a bad one.
rule_files: [../deploy/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - name: healthy
    interval: 30s
    input_series:
      - {series: 'up{job="interlock"}', values: 1x30}
      - {series: 'interlock_voter_voting{instance="v0"}', values: 1x30}
      - {series: 'interlock_voter_voting{instance="v1"}', values: 1x30}
      - {series: 'interlock_voter_voting{instance="v2"}', values: 1x30}
      - {series: 'interlock_voter_unreachable_peers', values: 0x30}
      - {series: 'interlock_voter_store_age_seconds', values: 0x30}
      - {series: 'interlock_member', values: 1x30}
      - {series: 'interlock_lease_valid', values: 1x30}
      - {series: 'interlock_rebuild_age_seconds', values: 0x30}
      - {series: 'interlock_epoch', values: 8x30}
      - {series: 'interlock_oldest_wait_seconds', values: 1x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="0.001024"}', values: 0+6000x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="1.048576"}', values: 0+6000x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="+Inf"}', values: 0+6000x30}
      - {series: 'interlock_requests_total', values: 0+6000x30}
      - {series: 'interlock_failed_requests_total{outcome="deadlock"}', values: 0+1x30}
      - {series: 'interlock_failed_requests_total{outcome="retryable"}', values: 5x30}
      - {series: 'interlock_lockspace_locks{lockspace="default"}', values: 10x30}
      - {series: 'interlock_lockspace_max_locks{lockspace="default"}', values: 100x30}
      - {series: 'interlock_orphans', values: 0x30}
      - {series: 'interlock_disk_free_bytes', values: 50x30}
      - {series: 'interlock_disk_capacity_bytes', values: 100x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="0.001024"}', values: 0+6000x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="1.048576"}', values: 0+6000x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="+Inf"}', values: 0+6000x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 14m
        exp_samples: []
  - name: bad
    interval: 30s
    input_series:
      - {series: 'up{job="interlock"}', values: 0x30}
      - {series: 'interlock_voter_voting{instance="v0"}', values: 1x30}
      - {series: 'interlock_voter_voting{instance="v1"}', values: 1x30}
      - {series: 'interlock_voter_unreachable_peers', values: 0x30}
      - {series: 'interlock_voter_store_age_seconds', values: 6x30}
      - {series: 'interlock_member', values: 1x30}
      - {series: 'interlock_lease_valid', values: 0x30}
      - {series: 'interlock_rebuild_age_seconds', values: 11x30}
      - {series: 'interlock_epoch', values: 8+3x30}
      - {series: 'interlock_oldest_wait_seconds', values: 31x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="0.001024"}', values: 0+5000x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="1.048576"}', values: 0+6000x30}
      - {series: 'interlock_grant_latency_seconds_bucket{le="+Inf"}', values: 0+6000x30}
      - {series: 'interlock_requests_total', values: 0+6000x30}
      - {series: 'interlock_failed_requests_total{outcome="deadlock"}', values: 0+60x30}
      - {series: 'interlock_failed_requests_total{outcome="retryable"}', values: 0+1x30}
      - {series: 'interlock_lockspace_locks{lockspace="default"}', values: 90x30}
      - {series: 'interlock_lockspace_max_locks{lockspace="default"}', values: 100x30}
      - {series: 'interlock_orphans', values: 0x30}
      - {series: 'interlock_disk_free_bytes', values: 5x30}
      - {series: 'interlock_disk_capacity_bytes', values: 100x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="0.001024"}', values: 0+5000x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="1.048576"}', values: 0+6000x30}
      - {series: 'interlock_disk_flush_seconds_bucket{le="+Inf"}', values: 0+6000x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 14m
        exp_samples: [{labels: '{}', value: 13}]
