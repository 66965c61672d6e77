{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "rangefence.labels" . | fromYaml) .Values.monitoring.labels | toJson }}
{{- $secret := printf "%s-monitor" .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{- include "rangefence.labels" . | nindent 6 }}
  jobLabel: app.kubernetes.io/name # The alerts expect the job "rangefence".
  podMetricsEndpoints:
    - port: https
      scheme: https
      tlsConfig:
        serverName: localhost # Every node's certificate has this name, and none a pod's address.
        ca: {secret: {name: {{ $secret }}, key: ca.pem}}
      basicAuth:
        username: {name: {{ $secret }}, key: user}
        password: {name: {{ $secret }}, key: secret}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ $labels }}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
