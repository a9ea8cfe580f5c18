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
  # One node restarts. Then no node answers, and then one is back that finds no controller.
  - interval: 1m
    input_series:
      - series: hushcount_next_release_due_timestamp_seconds{instance="a"}
        values: 60 NaN NaN stale _ _ NaN NaN NaN
      - series: hushcount_next_release_due_timestamp_seconds{instance="b"}
        values: 60 120 180 stale
    alert_rule_test:
      - { eval_time: 2m, alertname: ClusterDown }
      - eval_time: 5m
        alertname: ClusterDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node that answers has reached the controller, so nothing is taken or published.
              remedy: Start the nodes. Run 'hushcount status' against one, which says what it waits for.
      - eval_time: 8m
        alertname: ClusterDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node that answers has reached the controller, so nothing is taken or published.
              remedy: Start the nodes. Run 'hushcount status' against one, which says what it waits for.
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
  # The store fails from the start. A closed day may take longer than the open one.
  - interval: 1m
    input_series:
      - series: hushcount_store_behind_seconds{instance="a", part="open_day"}
        values: 0+60x10
      - series: hushcount_store_behind_seconds{instance="a", part="closed_days"}
        values: 0+60x10
      - series: hushcount_store_behind_seconds{instance="b", part="open_day"}
        values: 1x10
    alert_rule_test:
      - { eval_time: 5m, alertname: BackupBehind }
      - { eval_time: 9m, alertname: ClosedDayNotBackedUp }
      - eval_time: 6m
        alertname: BackupBehind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The object store is over five minutes behind. After a power cut, releases would wait for it.
              remedy: Run 'hushcount status', which gives the store's answer.
  # One source stops after 40 minutes, one goes on, and one uploads a single file.
  - interval: 1m
    input_series:
      - series: hushcount_ingest_source_events_total{instance="a", source="de"}
        values: 0+100x40 4000x200
      - series: hushcount_ingest_source_events_total{instance="a", source="us"}
        values: 0+100x240
      - series: hushcount_ingest_source_events_total{instance="a", source="upload"}
        values: 0x10 500x230
    alert_rule_test:
      - { eval_time: 50m, alertname: SourceSilent }
      - eval_time: 230m
        alertname: SourceSilent
        exp_alerts:
          - exp_labels: { severity: warning, source: de }
            exp_annotations:
              summary: de has sent nothing for 15 minutes.
              remedy: Have it send its backlog before midnight UTC. If events are lost, run 'hushcount admin incident add'.
  # Stragglers raise nothing, and a refused backlog does.
  - interval: 1m
    input_series:
      - series: hushcount_ingest_events_total{instance="a", status="counted"}
        values: 0+1000x30
      - series: hushcount_ingest_events_total{instance="a", status="late"}
        values: 0+5x20 3000+5x9
    alert_rule_test:
      - { eval_time: 20m, alertname: EventsRefusedAsLate }
      - eval_time: 22m
        alertname: EventsRefusedAsLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Over 1% of events are refused as late, so the figures of their time lack them.
              remedy: Find the source with 'hushcount admin verdicts', and mark the figures with 'hushcount admin incident add'.
