rule_files: [alerts.yml]
tests:
  - name: One server of three fails, and a prober goes idle while another goes away
    interval: 1m
    input_series:
      - {series: 'changewatch_ready{instance="a"}', values: 1x20}
      - {series: 'changewatch_ready{instance="b"}', values: 1 0x19}
      - {series: 'changewatch_vp_online{instance="a",vp="ams"}', values: 1x20}
      - {series: 'changewatch_vp_troubled{instance="a",vp="ams"}', values: 0 1x19}
      - {series: 'changewatch_vp_online{instance="a",vp="fra"}', values: 1 0x19}
      - {series: 'changewatch_vp_troubled{instance="a",vp="fra"}', values: 0 1x19}
      - {series: 'changewatch_vp_paths{instance="a",vp="fra"}', values: 200x20}
      - {series: 'changewatch_vp_paused{instance="a",vp="fra"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, vp) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ChangewatchServerDown"}', value: 1}
          - {labels: '{alertname="ChangewatchVantagePointTroubled",vp="ams"}', value: 1}
          - {labels: '{alertname="ChangewatchVantagePointOffline",vp="fra"}', value: 1}
  - name: Every server is gone
    interval: 1m
    input_series:
      - {series: 'changewatch_ready{instance="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ChangewatchUnavailable"}', value: 1}
