{{- define "rangefence.labels" -}}
app.kubernetes.io/name: rangefence
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "rangefence.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "rangefence.controllers" -}}
{{- range $i := until (int .Values.controller.replicas) -}}
{{ if $i }},{{ end }}{{ $.Release.Name }}-controller-{{ $i }}.{{ include "rangefence.domain" $ }}:7000
{{- end -}}
{{- end }}

{{/* The variables of services would look like settings: RANGEFENCE_CACHE_PORT, say. */}}
{{- define "rangefence.pod" -}}
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "rangefence.container" -}}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A user's value as text. Kubernetes would expand $(NAME) in it, and Helm write 1e+06. */}}
{{- define "rangefence.literal" -}}
{{ kindIs "string" . | ternary . (toJson .) | toString | replace "$" "$$" }}
{{- end }}
