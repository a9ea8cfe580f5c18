# docs/guides/kubernetes.md has the steps.

image:
  # Where you have pushed the image of deploy/Dockerfile.
  repository: hushcount
  # By default the chart's own version.
  tag: ""
  pullSecrets: []

# The Secret with join-secret.json, ca.pem and operator-token, and as needed ingest-token, monitor-token and
# store-credentials. Each pod gets only its own part. By default it has the release's name.
secret: ""

# The values of topology.kubernetes.io/zone. Each zone gets a StatefulSet.
zones: [a, b, c]
# Change it with `helm upgrade`, which drains the nodes that go. Never scale a StatefulSet down by itself.
nodesPerZone: 1
# How long that drain may take. Give Helm a longer --timeout.
drainTimeout: 6h

# Further names and addresses for the nodes' certificates, such as a load balancer's.
aliases: []

node:
  cpu: 4
  memory: 16Gi
  disk: 200Gi
  # It must give ext4 or XFS. By default the cluster's own.
  storageClass: ""
  # Keeps two nodes off one machine.
  onePerMachine: true
  nodeSelector: {}
  tolerations: []
  javaOptions: ""

# Runs `hushcount send --kafka` if brokers are named.
kafka:
  brokers: ""
  topic: plays
  replicas: 1
  # More options of `send`, such as [--field, user=listener.id, --refused-topic, plays-refused].
  arguments: []
  # A Secret with client.properties. It is mounted at /etc/kafka, with any files that those name.
  configSecret: ""
  cpu: 1
  memory: 2Gi

# Has the Prometheus Operator scrape the nodes, under the job name that deploy/alerts.yml expects.
podMonitor:
  enabled: false
  labels: {}
