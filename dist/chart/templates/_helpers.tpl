{{/* A string, boolean or number as text. Helm alone would print a million as 1e+06. */}}
{{- define "deltaforge.text" -}}
{{ kindIs "string" . | ternary . (toJson .) }}
{{- end }}

{{- define "deltaforge.serverLabels" -}}
app.kubernetes.io/name: deltaforge
app.kubernetes.io/instance: {{ quote .Release.Name }}
app.kubernetes.io/component: server
{{- end }}

{{/* What the pods of servers and executors share. */}}
{{- define "deltaforge.pod" -}}
enableServiceLinks: false
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
imagePullSecrets: [{{ range .Values.imagePullSecrets }}{name: {{ quote . }}}, {{ end }}]
securityContext:
  runAsNonRoot: true
  seccompProfile: {type: RuntimeDefault}
volumes:
  - {name: tmp, emptyDir: {}}
{{- end }}

{{/* What their containers share. It ends within `envFrom`, so that a caller may add to that. */}}
{{- define "deltaforge.container" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
env:
  - {name: SPARK_CONF_DIR, value: /etc/deltaforge}
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: SPARK_LOCAL_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  # Other pods cannot resolve a pod's host name.
  - {name: SPARK_LOCAL_HOSTNAME, value: $(SPARK_LOCAL_IP)}
  # The executors belong to this pod, and go with it.
  - name: DELTAFORGE_JAVA_OPTS
    value: {{ print "-Dspark.kubernetes.driver.pod.name=$(POD_NAME) " (get .Values.env "DELTAFORGE_JAVA_OPTS") | quote }}
  {{- range $name, $value := omit .Values.env "DELTAFORGE_JAVA_OPTS" }}
  - {name: {{ quote $name }}, value: {{ include "deltaforge.text" $value | quote }}}
  {{- end }}
envFrom:
  {{- range .Values.secrets }}
  - secretRef: {name: {{ quote . }}}
  {{- end }}
{{- end }}
