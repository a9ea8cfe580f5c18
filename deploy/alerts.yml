# Prometheus alert rules. Scrape every node under the job name "hushcount". docs/guides/on-call.md has the remedies in full.
groups:
  - name: hushcount
    rules:
      - alert: ReleaseWithheld
        expr: time() - max(hushcount_next_release_due_timestamp_seconds) > 30
        labels: { severity: critical }
        annotations:
          summary: A release is over 30 s late.
          remedy: Run 'hushcount status', which names the reason and the remedy.
      # A node that has not reached the controller gives NaN, which equals nothing.
      - alert: ClusterDown
        expr: absent(hushcount_next_release_due_timestamp_seconds == hushcount_next_release_due_timestamp_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node that answers has reached the controller, so nothing is taken or published.
          remedy: Start the nodes. Run 'hushcount status' against one, which says what it waits for.
      - alert: ClusterHalted
        expr: max(hushcount_halted) == 1
        labels: { severity: critical }
        annotations:
          summary: The day's budget cannot be guaranteed, so releases and ingest have stopped.
          remedy: Run 'hushcount status', which names the reason and the remedy.
      - alert: LedgerAuditFailed
        expr: max(hushcount_ledger_audit_failed) == 1
        labels: { severity: critical }
        annotations:
          summary: A ledger may have counted a listener beyond the caps, also in releases that are published already.
          remedy: Run 'hushcount status', keep the named nodes' logs, and tell your privacy officer.
      - alert: NodeDown
        expr: up{job="hushcount"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          remedy: Start it, or 'hushcount admin replace' it. Its shards have no spare copy meanwhile.
      - alert: ReplicaNotWorking
        expr: hushcount_raft_replicas{role=~"gated|stopped"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a replica that is {{ $labels.role }}."
          remedy: Run 'hushcount status', which gives the reason.
      - alert: FollowerLagging
        expr: max by (job, follower) (hushcount_ledger_lagging_copies) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.follower }} stays behind the leaders of its ledgers."
          remedy: Check its link, disk and processor, or add a node. Events are slowed to its pace until another has its copies.
      - alert: NodeNotJoined
        expr: hushcount_joined == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not reached the controller since its start."
          remedy: Run 'hushcount status' against that node, which says what it waits for.
      - alert: ClockWrong
        expr: abs(hushcount_clock_offset_seconds) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value }} s."
          remedy: Set it right. The cluster bears one wrong clock in each group of three.
      - alert: DiskFilling
        expr: predict_linear(hushcount_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
          remedy: Grow it, add nodes or shorten the retention.
      - alert: DiskNearlyFull
        expr: hushcount_disk_nearly_full == 1
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} has only its reserve left."
          remedy: Grow it, add nodes or shorten the retention. Delete nothing in the node's folder.
      - alert: MemoryFilling
        expr: predict_linear(hushcount_memory_spare_bytes[30m], 2 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "At this rate, the memory of {{ $labels.instance }} will be full within two hours."
          remedy: Add nodes, unless the day ends before then.
      - alert: MemoryNearlyFull
        expr: hushcount_memory_nearly_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is short of memory, and its copies have not found room elsewhere."
          remedy: Add nodes. A shard refuses events once all its nodes are full.
      - alert: ProducersTurnedAway
        expr: rate(hushcount_ledger_batches_total{outcome="busy"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is turning producers away."
          remedy: See 'hushcount status' for a full disk or memory. Otherwise add nodes.
      - alert: EventsRefusedAsLate
        expr: >-
          sum(increase(hushcount_ingest_events_total{status="late"}[10m]))
          > 0.01 * sum(increase(hushcount_ingest_events_total{status!="retry"}[10m]))
        labels: { severity: warning }
        annotations:
          summary: Over 1% of events are refused as late, so the figures of their time lack them.
          remedy: Find the source with 'hushcount admin verdicts', and mark the figures with 'hushcount admin incident add'.
      # A source is expected to go on for a day after it has sent in four spans of five minutes, so a single upload raises nothing.
      - alert: SourceSilent
        expr: >-
          count_over_time((sum by (source) (increase(hushcount_ingest_source_events_total[5m])) > 0)[1d:5m]) >= 4
          unless sum by (source) (increase(hushcount_ingest_source_events_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.source }} has sent nothing for 15 minutes."
          remedy: Have it send its backlog before midnight UTC. If events are lost, run 'hushcount admin incident add'.
      - alert: CapsDoNotFit
        expr: >-
          sum(increase(hushcount_ingest_events_total{status="capped"}[6h]))
          > 0.6 * sum(increase(hushcount_ingest_events_total{status=~"counted|capped"}[6h]))
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The caps refuse most events, so counts are far below the raw ones.
          remedy: >-
            Leave caps.points out of the settings, and the caps follow the traffic from day to day.
            If they already do and this lasts, add nodes or see 'hushcount plan'.
      - alert: ClosedDayLacksCopy
        expr: hushcount_counter_missing_days > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks its copy of a closed day."
          remedy: If 'hushcount status' says that no node has the day, run 'hushcount admin restore'.
      - alert: BackupBehind
        expr: max without (instance, part) (hushcount_store_behind_seconds{part!="closed_days"}) > 300
        labels: { severity: warning }
        annotations:
          summary: The object store is over five minutes behind. After a power cut, releases would wait for it.
          remedy: Run 'hushcount status', which gives the store's answer.
      - alert: ClosedDayNotBackedUp
        expr: max without (instance, part) (hushcount_store_behind_seconds{part="closed_days"}) > 3600
        labels: { severity: warning }
        annotations:
          summary: The object store has lacked a closed day for an hour.
          remedy: Run 'hushcount status', which names the day and the reason.
      - alert: TokenExpiring
        expr: min without (instance) (hushcount_token_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: A token expires within 7 days, or has expired.
          remedy: Find it with 'hushcount admin token list', give its users a new one, and revoke it.
      - alert: CertificateExpiring
        expr: hushcount_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          remedy: Run 'hushcount admin renew-certificates', and copy the new files to the nodes. Renew tls/http.pem yourself.
