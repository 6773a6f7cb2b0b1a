# Prometheus alerting rules. docs/operations.md has the remedy for each.
groups:
  - name: regrow
    rules:
      - alert: RegrowNoLeader
        expr: absent(regrow_raft_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No coordinator leads, so nothing is served"

      - alert: RegrowNoSpareCoordinator
        expr: |
          count(regrow_raft_caught_up and on (instance) regrow_ready == 1) - 1 <= max(regrow_raft_voters) / 2
          and max(regrow_raft_voters) > 2
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Losing one more coordinator would stop the cluster"

      - alert: RegrowCoordinatorBehind
        expr: regrow_raft_lag_entries > 10000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Coordinator {{ $labels.coordinator }} lacks {{ $value }} entries"

      - alert: RegrowNodeDown
        expr: up{job="regrow"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"

      - alert: RegrowNodeNotReady
        expr: regrow_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but cannot do its work"

      - alert: RegrowNodeRestarting
        expr: changes(process_start_time_seconds{job="regrow"}[30m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"

      - alert: RegrowRackDown
        expr: max by (rack) (regrow_rack_workers) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No worker of {{ $labels.rack }} is up"

      - alert: RegrowWorkerCannotPin
        expr: regrow_worker_can_pin == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot make tasks repeatable"

      - alert: RegrowStorageFailing
        expr: max(regrow_link_failing) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Checkpoints cannot be written to durable storage"

      - alert: RegrowLinkTooSlow
        expr: |
          max(max_over_time(regrow_gate_tasks[2m])) > 0
          and max(regrow_link_demand_bytes_per_second) > max(regrow_link_rate_bytes_per_second)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The gate is slowing jobs, because durable storage absorbs too little"

      - alert: RegrowMemoryFull
        expr: sum(regrow_rack_memory_used_bytes) / sum(regrow_rack_memory_bytes) > 0.85
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Workers' memory is {{ $value | humanizePercentage }} full"

      - alert: RegrowJobsQueued
        expr: max(regrow_jobs{state="queued"}) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} jobs are waiting to start"

      - alert: RegrowRebuildsSlow
        expr: max(regrow_rebuilds_pending) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Rebuilds have been pending for half an hour"

      - alert: RegrowRecipeQuarantined
        expr: max(regrow_recipes_quarantined) > (max(regrow_recipes_quarantined offset 1h) or vector(0))
        labels: { severity: warning }
        annotations:
          summary: "A recipe gave other bytes when it was run again"

      - alert: RegrowDiskFilling
        expr: regrow_disk_free_bytes / regrow_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} free"

      - alert: RegrowDescriptorsShort
        expr: process_open_fds{job="regrow"} / process_max_fds > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running out of descriptors"
