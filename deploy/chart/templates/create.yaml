{{- /* Not a hook: with --wait, a hook waits for ready nodes, and those wait for this job. */}}
{{- if and .Values.create .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-create
  labels: {{- include "rangefence.labels" . | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep # A rollback to the first revision then finds it done.
spec:
  activeDeadlineSeconds: 1800
  backoffLimit: 10
  template:
    spec:
      {{- include "rangefence.pod" . | nindent 6 }}
      {{- with .Values.controller.pod }}{{ toYaml . | nindent 6 }}{{ end }}
      restartPolicy: Never
      containers:
        - name: create
          image: {{ .Values.controller.image | default .Values.image | quote }}
          {{- include "rangefence.container" . | nindent 10 }}
          args: [create]
          env:
            - {name: RANGEFENCE_CONNECT, value: "{{ include "rangefence.controllers" . }}"}
            - {name: RANGEFENCE_CREDENTIALS, value: /etc/rangefence}
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: admin, mountPath: /etc/rangefence, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: admin, secret: {secretName: {{ .Release.Name }}-admin, defaultMode: 0440}}
{{- end }}
