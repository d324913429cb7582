# Run it with `promtool test rules`.
rule_files: [floodline.rules.yml]
tests:
  - input_series:
      - {series: 'floodline_camp_alarm{camp="North",alarm="refused_writes"}', values: "1 1"}
      - {series: 'floodline_camp_alarm{camp="South",alarm="refused_writes"}', values: "0 0"}
      - {series: 'floodline_camp_report_age_seconds{camp="North"}', values: "90000 90000"}
      - {series: 'floodline_camp_report_age_seconds{camp="South"}', values: "100000 100000"}
      - {series: 'floodline_camp_report_age_seconds{camp="West"}', values: "400000 400000"}
      - {series: 'floodline_info{instance="laptop",role="shelter"}', values: "1 1"}
      - {series: 'floodline_room_bytes{instance="laptop"}', values: "5 5"}
      - {series: 'floodline_capacity_bytes{instance="laptop"}', values: "100 100"}
      - {series: 'floodline_info{instance="phone",role="handheld"}', values: "1 1"}
      - {series: 'floodline_room_bytes{instance="phone"}', values: "5 5"}
      - {series: 'floodline_capacity_bytes{instance="phone"}', values: "100 100"}
    alert_rule_test:
      - eval_time: 1m
        alertname: FloodlineCampRefusesWrites
        exp_alerts:
          - exp_labels: {camp: North, alarm: refused_writes, severity: critical}
            exp_annotations: {summary: "The hub of North is refusing writes for lack of room."}
      - eval_time: 1m
        alertname: FloodlineCampSilent
        exp_alerts:
          - exp_labels: {camp: West, severity: warning}
            exp_annotations: {summary: "The latest report from West is much older than usual."}
      - eval_time: 1m
        alertname: FloodlineDiskNearlyFull
        exp_alerts:
          - exp_labels: {instance: laptop, severity: warning}
            exp_annotations: {summary: "The store of laptop is over 90% full."}
  # Most camps have fallen silent together, and one has never reported. The laptop was off for a night in between.
  - interval: 1h
    input_series:
      - {series: 'floodline_camp_report_age_seconds{camp="North"}', values: "0x80"}
      - {series: 'floodline_camp_report_age_seconds{camp="South"}', values: "864000x80"}
      - {series: 'floodline_camp_report_age_seconds{camp="East"}', values: "1555200x80"}
      - {series: 'floodline_camp_has_reported{camp="North"}', values: "0 1x79"}
      - {series: 'floodline_camp_has_reported{camp="West"}', values: "0x5 _x10 0x64"}
    alert_rule_test:
      - eval_time: 1h
        alertname: FloodlineCampSilent
        exp_alerts:
          - exp_labels: {camp: South, severity: warning}
            exp_annotations: {summary: "The latest report from South is much older than usual."}
          - exp_labels: {camp: East, severity: warning}
            exp_annotations: {summary: "The latest report from East is much older than usual."}
      - eval_time: 48h
        alertname: FloodlineCampNeverReported
      - eval_time: 80h
        alertname: FloodlineCampNeverReported
        exp_alerts:
          - exp_labels: {camp: West, severity: warning}
            exp_annotations: {summary: "No report from West has come in three days of watching."}
