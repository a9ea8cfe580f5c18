# Empties the nodes that the new values leave out, before their pods go. If it fails, Helm changes nothing.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-drain
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "hushcount.labels" (list . "drain") | nindent 8 }}
    spec: {{- include "hushcount.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: drain
          {{- include "hushcount.container" . | nindent 10 }}
          args:
            - admin
            - drain
            - --wait={{ .Values.drainTimeout }}
            - --all-but
            {{- range $zone := .Values.zones }}
            {{- range until (int $.Values.nodesPerZone) }}
            - {{ $.Release.Name }}-{{ $zone }}-{{ . }}.{{ include "hushcount.nodeDomain" $ }}
            {{- end }}
            {{- end }}
          env: {{- include "hushcount.clientEnv" (list . "operator-token") | nindent 12 }}
          resources:
            requests: { cpu: 100m, memory: 512Mi }
            limits: { memory: 512Mi }
          volumeMounts:
            - { name: authority, mountPath: /etc/hushcount, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes: {{- include "hushcount.clientVolumes" . | nindent 8 }}
