{{- with .Values.kafka }}
{{- if .brokers }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-kafka
spec:
  replicas: {{ .replicas }}
  selector:
    matchLabels: {{- include "hushcount.labels" (list $ "kafka") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "hushcount.labels" (list $ "kafka") | nindent 8 }}
    spec: {{- include "hushcount.pod" $ | nindent 6 }}
      containers:
        - name: connector
          {{- include "hushcount.container" $ | nindent 10 }}
          # Without --refused-topic, lost records are kept here for as long as the pod lives.
          workingDir: /tmp
          args:
            - send
            - --kafka={{ .brokers }}
            - --topic={{ .topic }}
            {{- if .configSecret }}
            - --kafka-config=/etc/kafka/client.properties
            {{- end }}
            {{- range .arguments }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "hushcount.clientEnv" (list $ "ingest-token") | nindent 12 }}
          resources:
            requests: { cpu: {{ quote .cpu }}, memory: {{ quote .memory }} }
            limits: { memory: {{ quote .memory }} }
          volumeMounts:
            - { name: authority, mountPath: /etc/hushcount, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            {{- if .configSecret }}
            - { name: kafka, mountPath: /etc/kafka, readOnly: true }
            {{- end }}
      volumes: {{- include "hushcount.clientVolumes" $ | nindent 8 }}
        {{- with .configSecret }}
        - name: kafka
          secret: { secretName: {{ quote . }} }
        {{- end }}
{{- end }}
{{- end }}
