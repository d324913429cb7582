# Alerts for a Prometheus that scrapes Floodline devices under the job name `floodline`. See docs/monitoring.md.
groups:
  - name: floodline
    rules:
      - alert: FloodlineDown
        expr: up{job="floodline"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FloodlineRefusesWrites
        expr: increase(floodline_refused_writes_total[1h]) > 0 or floodline_read_only == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is refusing writes for lack of room."
      - alert: FloodlineDiskNearlyFull
        expr: floodline_room_bytes / floodline_capacity_bytes < 0.1 and on (job, instance) floodline_info{role="shelter"}
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} is over 90% full."
      - alert: FloodlineUnsafeWrites
        expr: floodline_oldest_uncustodied_seconds > 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a write that is a day old and not custodied."
      - alert: FloodlineClockWrong
        expr: floodline_clock_offset_seconds != 0
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong."
      - alert: FloodlineCatchingUp
        expr: floodline_catching_up == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been behind what it knew before for an hour."
      - alert: FloodlineCampRefusesWrites
        expr: floodline_camp_alarm{alarm="refused_writes"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The hub of {{ $labels.camp }} is refusing writes for lack of room."
      - alert: FloodlineCampDiskNearlyFull
        expr: floodline_camp_alarm{alarm="disk"} == 1
        labels: {severity: warning}
        annotations:
          summary: "The hub of {{ $labels.camp }} is running out of room."
      - alert: FloodlineCampUnsafeWrites
        expr: floodline_camp_alarm{alarm="unsafe_writes"} == 1
        labels: {severity: warning}
        annotations:
          summary: "The hub of {{ $labels.camp }} has writes that are a day old and not custodied."
      - alert: FloodlineCampClockWrong
        expr: floodline_camp_alarm{alarm="clock"} == 1
        labels: {severity: warning}
        annotations:
          summary: "The clock of the hub of {{ $labels.camp }} is wrong."
      - alert: FloodlineCampOtherRelease
        expr: floodline_camp_alarm{alarm="version"} == 1
        labels: {severity: info}
        annotations:
          summary: "The hub of {{ $labels.camp }} runs another release than {{ $labels.instance }}."
      # The threshold follows the usual age of reports, up to four days, so it does not recede when most camps fall silent.
      - alert: FloodlineCampSilent
        expr: floodline_camp_report_age_seconds > on (job, instance) group_left clamp_max(86400 + 2 * quantile by (job, instance) (0.5, floodline_camp_report_age_seconds), 4 * 86400)
        labels: {severity: warning}
        annotations:
          summary: "The latest report from {{ $labels.camp }} is much older than usual."
      - alert: FloodlineCampNeverReported
        expr: floodline_camp_has_reported == 0 and min_over_time(floodline_camp_has_reported[30d] offset 3d) == 0
        labels: {severity: warning}
        annotations:
          summary: "No report from {{ $labels.camp }} has come in three days of watching."
      - alert: FloodlineDistrictHasFailingCamps
        expr: floodline_district_failing_camps > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.district }} has camps with an alarm: {{ $value }}."
