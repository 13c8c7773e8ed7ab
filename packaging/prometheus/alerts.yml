# Alerts about Changewatch itself. It sends those about routing events by itself.
# Every ready server reports the cluster's figures, so the rules take them together.
groups:
  - name: changewatch
    rules:
      - alert: ChangewatchUnavailable
        expr: max(changewatch_ready) == 0 or absent(changewatch_ready)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No server can give a current answer, and routing events may be missed. Run `changewatch status`.
      - alert: ChangewatchServerDown
        expr: up{job="changewatch"} == 0 or changewatch_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot catch up. Mend or remove it before restarting any other."
      - alert: ChangewatchElectionsRepeat
        expr: max(changes(changewatch_group_term[15m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Leaders keep changing. Look for a slow disk, a starved CPU or a bad link between servers.
      - alert: ChangewatchSavesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(changewatch_call_duration_seconds_bucket{method="Sync"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over half a second to save results."
      - alert: ChangewatchVantagePointOffline
        expr: max by (vp) (changewatch_vp_online) == 0 and max by (vp) (changewatch_vp_paths) > 0 and max by (vp) (changewatch_vp_paused) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The prober of {{ $labels.vp }} is not heard, so its routes are no longer current."
      - alert: ChangewatchVantagePointTroubled
        expr: min by (vp) (changewatch_vp_troubled * changewatch_vp_online) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The prober of {{ $labels.vp }} is heard but is not working. `changewatch vantage-points` says why."
      - alert: ChangewatchPlannerPanicked
        expr: increase(changewatch_panics_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A bug ended a {{ $labels.part }} on {{ $labels.instance }}, which started again. Its log has the stack."
      - alert: ChangewatchLeftPaused
        expr: max(changewatch_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: All probing has been paused for an hour.
      - alert: ChangewatchWebhookFailing
        expr: max by (receiver) (changewatch_receiver_backlog_age_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "The webhook {{ $labels.receiver }} has not accepted an alert for five minutes."
      - alert: ChangewatchConfigNotInForce
        expr: changewatch_config_in_force == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not reload its configuration or load its lists. Its log says why."
