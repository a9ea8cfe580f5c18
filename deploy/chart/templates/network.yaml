apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "hushcount.labels" (list . "node") | nindent 4 }}
  ports:
    - { name: https, port: 7700 }
---
# Gives each pod its name. Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "hushcount.labels" (list . "node") | nindent 4 }}
  ports:
    - { name: https, port: 7700 }
    - { name: ingest, port: 7701 }
    - { name: peers, port: 7702 }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: {{- include "hushcount.labels" (list . "node") | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: https }, { port: ingest }]
    - ports: [{ port: peers }]
      from:
        - podSelector:
            matchLabels: {{- include "hushcount.labels" (list . "node") | nindent 14 }}
