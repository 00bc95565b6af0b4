apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "deltaforge.serverLabels" . | nindent 4 }}
spec:
  replicas: {{ .Values.servers.replicas }}
  selector:
    matchLabels: {{- include "deltaforge.serverLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "deltaforge.serverLabels" . | nindent 8 }}
      annotations:
        checksum/spark: {{ include (print .Template.BasePath "/spark.yaml") . | sha256sum | quote }}
    spec:
      {{- include "deltaforge.pod" . | nindent 6 }}
        {{- if .Values.spark.enabled }}
        - {name: spark, configMap: {name: {{ .Release.Name }}-spark}}
        {{- end }}
      serviceAccountName: {{ .Release.Name }}
      automountServiceAccountToken: {{ .Values.spark.enabled }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "deltaforge.serverLabels" . | nindent 14 }}
      containers:
        - name: server
          {{- include "deltaforge.container" . | nindent 10 }}
            - secretRef: {name: {{ quote .Values.tokensSecret }}}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- if .Values.spark.enabled }}
            - {name: spark, mountPath: /etc/deltaforge}
            {{- end }}
          args:
            - serve
            - {{ quote .Values.store }}
            # Even one replica has a rival during an update.
            - --elect
            - --host=0.0.0.0
            - --advertise=$(SPARK_LOCAL_IP)
            - --port={{ .Values.servers.port }}
            {{- /* YAML reads a bare `off` as false. */}}
            - --every={{ .Values.servers.every | default "off" }}
            {{- if .Values.spark.enabled }}
            - --spark=k8s://{{ .Values.spark.apiServer }}
            {{- end }}
            {{- range .Values.servers.args }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: http, containerPort: {{ .Values.servers.port }}}
          resources: {{ toJson .Values.servers.resources }}
          # This route does not ask the storage, so an outage of the bucket restarts nothing.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            failureThreshold: 150
          readinessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 3
            timeoutSeconds: 3
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 10
            failureThreshold: 6
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "deltaforge.serverLabels" . | nindent 4 }}
spec:
  selector: {{- include "deltaforge.serverLabels" . | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.servers.port }}, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "deltaforge.serverLabels" . | nindent 6 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
