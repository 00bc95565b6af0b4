{{- if .Values.spark.enabled }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-spark
data:
  spark-defaults.conf: |
    spark.authenticate true
    spark.deltaforge.ship false
    spark.deltaforge.executors.max {{ int .Values.spark.maxExecutors }}
    spark.executor.cores {{ .Values.spark.executorCores }}
    spark.executor.memory {{ .Values.spark.executorMemory }}
    spark.kubernetes.namespace {{ .Release.Namespace }}
    spark.kubernetes.container.image {{ .Values.image }}
    spark.kubernetes.executor.podTemplateFile /etc/deltaforge/executor.yaml
    spark.kubernetes.driver.ownPersistentVolumeClaim false
    {{- range $name, $value := .Values.spark.conf }}
    {{ $name }} {{ include "deltaforge.text" $value | replace "\\" "\\\\" | replace "\n" " " }}
    {{- end }}
  executor.yaml: |
    apiVersion: v1
    kind: Pod
    metadata:
      labels:
        app.kubernetes.io/name: deltaforge
        app.kubernetes.io/instance: {{ quote .Release.Name }}
        app.kubernetes.io/component: executor
    spec:
      {{- include "deltaforge.pod" . | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-executor
      automountServiceAccountToken: false
      containers:
        - name: executor
          {{- include "deltaforge.container" . | nindent 10 }}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-executor
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}
rules:
  - apiGroups: [""]
    resources: [pods]
    verbs: [get, list, watch, create, patch, delete, deletecollection]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}, namespace: {{ quote .Release.Namespace }}}
{{- end }}
