# One budget for all zones, since any two nodes of different zones may hold two of a shard's three copies.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "hushcount.labels" (list . "node") | nindent 6 }}
