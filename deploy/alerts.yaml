# Prometheus rules for a job named "firth" that scrapes /metrics on every node.
groups:
  - name: firth
    rules:
      - alert: FirthWritesInvisible
        expr: max(firth_oldest_invisible_write_seconds) > 10
        labels: { severity: page }
        annotations:
          summary: An acknowledged write has waited more than 10 s for a version. Check the store.

      - alert: FirthStoreDamaged
        expr: max by (object, table) (max_over_time(firth_damaged_objects[5m])) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.object }} is missing, corrupt or out of date (table: {{ $labels.table }}). Run firth status, and restore it."

      - alert: FirthNoNodeReady
        expr: max(firth_ready) == 0 or absent(firth_ready)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No node takes writes. Check the store and the nodes' credentials.

      - alert: FirthNodeDown
        expr: up{job="firth"} == 0 or firth_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is out of the cluster. The others carry its load."

      - alert: FirthTableLagging
        expr: max by (table) (firth_table_oldest_invisible_write_seconds) > 6
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.table }} is close to the 10 s limit."

      - alert: FirthSheddingLoad
        expr: sum(rate(firth_overload_refusals_total[5m])) > 0.01 * sum(rate(firth_writes_total[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: More than 1% of writes are told to retry. Add nodes.

      - alert: FirthNodeKeepsRejoining
        expr: increase(firth_incarnations_total[15m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps being fenced. Look for CPU throttling or a bad path to the store."
