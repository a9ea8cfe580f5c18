{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "hushcount.labels" (list . "node") | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization:
        credentials: { name: {{ include "hushcount.secret" . }}, key: monitor-token }
      tlsConfig:
        serverName: {{ include "hushcount.service" . }}
        ca:
          secret: { name: {{ include "hushcount.secret" . }}, key: ca.pem }
{{- end }}
