{{- define "hushcount.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "hushcount.secret" -}}
{{ .Values.secret | default .Release.Name }}
{{- end }}

{{- define "hushcount.service" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- /* A node's host is its pod's name, a dot, and this. */}}
{{- define "hushcount.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- /* Takes a list of the root context and the component's name. */}}
{{- define "hushcount.labels" -}}
app.kubernetes.io/name: hushcount
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "hushcount.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "hushcount.container" -}}
image: {{ include "hushcount.image" . | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- /* How a command reaches the cluster. Takes a list of the root context and the token's key in the Secret. */}}
{{- define "hushcount.clientEnv" -}}
- name: HUSHCOUNT_URL
  value: https://{{ include "hushcount.service" (first .) }}:7700
- name: HUSHCOUNT_CA
  value: /etc/hushcount/ca.pem
- name: HUSHCOUNT_TOKEN
  valueFrom:
    secretKeyRef:
      name: {{ include "hushcount.secret" (first .) }}
      key: {{ last . }}
- name: HUSHCOUNT_JAVA_OPTS
  value: {{ include "hushcount.shortDnsCache" . }}
{{- end }}

{{- define "hushcount.clientVolumes" -}}
- name: tmp
  emptyDir: {}
- name: authority
  secret:
    secretName: {{ include "hushcount.secret" . }}
    items: [{ key: ca.pem, path: ca.pem }]
{{- end }}

{{- /* A pod that restarts has a new address, and Java would remember the old one for 30 s. */}}
{{- define "hushcount.shortDnsCache" -}}
-Dsun.net.inetaddr.ttl=2
{{- end }}
