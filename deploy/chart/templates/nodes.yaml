{{- if lt (mul (len .Values.zones) .Values.nodesPerZone) 3 }}
{{- fail "three copies need three nodes: give more zones, or a larger nodesPerZone" }}
{{- end }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{- include "hushcount.labels" (list $ "node") | nindent 4 }}
spec:
  replicas: {{ $.Values.nodesPerZone }}
  serviceName: {{ $.Release.Name }}-nodes
  # No node is ready until most of the controller's nodes run.
  podManagementPolicy: Parallel
  # The zones would roll at the same time, and so stop all copies of some shards.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "hushcount.labels" (list $ "node") | nindent 6 }}
      hushcount/zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- include "hushcount.labels" (list $ "node") | nindent 8 }}
        hushcount/zone: {{ $zone | quote }}
    spec: {{- include "hushcount.pod" $ | nindent 6 }}
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (toString $zone)) $.Values.node.nodeSelector | toJson }}
      tolerations: {{ toJson $.Values.node.tolerations }}
      {{- if $.Values.node.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "hushcount.labels" (list $ "node") | nindent 18 }}
      {{- end }}
      containers:
        - name: node
          {{- include "hushcount.container" $ | nindent 10 }}
          args:
            - node
            - --dir=/var/lib/hushcount/node
            - --join=/etc/hushcount/join-secret.json
            - --address=$(POD_NAME).{{ include "hushcount.nodeDomain" $ }}@{{ $zone }}
            - --alias={{ concat (list (include "hushcount.service" $) "localhost") $.Values.aliases | join "," }}
            - --bind=0.0.0.0
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: AWS_SHARED_CREDENTIALS_FILE
              value: /etc/store/credentials
            - name: HUSHCOUNT_JAVA_OPTS
              value: {{ cat (include "hushcount.shortDnsCache" $) $.Values.node.javaOptions | trim | quote }}
          ports:
            - { name: https, containerPort: 7700 }
            - { name: ingest, containerPort: 7701 }
            - { name: peers, containerPort: 7702 }
          resources:
            requests: { cpu: {{ $.Values.node.cpu | quote }}, memory: {{ $.Values.node.memory | quote }} }
            # A node sizes its tables by this limit.
            limits: { memory: {{ $.Values.node.memory | quote }} }
          # A new node listens only once it has joined, which may wait for the operator.
          startupProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 1800
          # A restart costs a busy node more than it gains, so only a long silence causes one.
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 6
          # The disruption budget goes by this, so an impaired node must count as down.
          readinessProbe:
            httpGet: { path: "/readyz?sound=true", port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - { name: data, mountPath: /var/lib/hushcount }
            - { name: join-secret, mountPath: /etc/hushcount, readOnly: true }
            - { name: store, mountPath: /etc/store, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: tmp
          emptyDir: {}
        - name: join-secret
          secret:
            secretName: {{ include "hushcount.secret" $ }}
            items: [{ key: join-secret.json, path: join-secret.json }]
        - name: store
          secret:
            secretName: {{ include "hushcount.secret" $ }}
            optional: true
            items: [{ key: store-credentials, path: credentials }]
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.node.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ $.Values.node.disk | quote }} }
{{- end }}
