# Example alert rules. They expect one cluster, scraped as the job "interlock".
groups:
  - name: interlock
    rules:
      - alert: InterlockNodeDown
        expr: up{job="interlock"} == 0 or interlock_member == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not a member. Run `interlock status`."

      - alert: InterlockLeaseLapsed
        expr: interlock_lease_valid == 0 and interlock_member == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} delivers no grant. Check the shared disk."

      - alert: InterlockRebuildStalled
        expr: max(interlock_rebuild_age_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "A rebuild or recovery has run for over 10 s. Run `interlock status`."

      - alert: InterlockMembershipUnstable
        expr: max(delta(interlock_epoch[10m]) and interlock_epoch offset 10m > 0) > 20
        labels: {severity: warning}
        annotations:
          summary: "The members changed over 20 times in 10 minutes. Run `interlock events`."

      - alert: InterlockLongLockWait
        expr: max(interlock_oldest_wait_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A request has waited for over 30 s. Run `interlock blockers`."

      - alert: InterlockHighGrantLatency
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(interlock_grant_latency_seconds_bucket[5m])))
          > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 grant latency is over 100 ms. Run `interlock top`."

      - alert: InterlockFrequentDeadlocks
        expr: >
          sum(rate(interlock_failed_requests_total{outcome="deadlock"}[5m]))
          / sum(rate(interlock_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the requests end in a deadlock. Run `interlock deadlocks`."

      - alert: InterlockRequestsRefused
        expr: rate(interlock_failed_requests_total{outcome="retryable"}[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests. Run `interlock status`."

      - alert: InterlockNearLimit
        expr: >
          interlock_lockspace_locks / interlock_lockspace_max_locks > 0.8
          or interlock_lockspace_transactions / interlock_lockspace_max_transactions > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is above 80% of the lock or transaction limit of lockspace {{ $labels.lockspace }}."

      - alert: InterlockDiskNearlyFull
        expr: interlock_disk_free_bytes / interlock_disk_capacity_bytes < 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The image's file system is over 90% full. Writes fail once it is full."

      - alert: InterlockSlowDiskFlush
        expr: histogram_quantile(0.99, rate(interlock_disk_flush_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 flush latency of the disk is over 100 ms. Check its device."

      - alert: InterlockRedundancyLost
        expr: >-
          sum(interlock_voter_voting) < 3 or max(interlock_voter_unreachable_peers) > 0
          or max(interlock_unreachable_voters) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The loss of another voter may stop all locking. Run `interlock status`."

      - alert: InterlockVoterDiskStalled
        expr: interlock_voter_store_age_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot store a change of the members. Check its disk."
