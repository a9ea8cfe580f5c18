# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  # Releases come every minute for five minutes, and then stop. One node that is cut off raises nothing.
  - interval: 1m
    input_series:
      - series: hushcount_next_release_due_timestamp_seconds{instance="a"}
        values: 60+60x5 360x5
      - series: hushcount_next_release_due_timestamp_seconds{instance="b"}
        values: 60x11
    alert_rule_test:
      - { eval_time: 5m, alertname: ReleaseWithheld }
      - eval_time: 7m
        alertname: ReleaseWithheld
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: A release is over 30 s late.
              remedy: Run 'hushcount status', which names the reason and the remedy.
  # A restart raises nothing, and a longer absence does.
  - interval: 1m
    input_series:
      - series: up{job="hushcount", instance="a"}
        values: 1 0 1 0 0 0
    alert_rule_test:
      - { eval_time: 4m, alertname: NodeDown }
      - eval_time: 5m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: { severity: warning, job: hushcount, instance: a }
            exp_annotations:
              summary: a does not answer.
              remedy: Start it, or 'hushcount admin replace' it. Its shards have no spare copy meanwhile.
