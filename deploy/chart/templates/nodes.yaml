{{- if contains "password=" .Values.postgres.url }}
{{- fail "put the database's password in its Secret, not in postgres.url" }}
{{- end }}
{{- if and .Values.create .Release.IsInstall }}
{{- fail "the chart creates no cluster: install without `create`, and then follow its notes" }}
{{- end }}
{{- $database := .Values.postgres.url }}
{{- range $role := list "controller" "storage" "cache" "gateway" }}
{{- if not (and $database (eq $role "storage")) }}
{{- $own := get $.Values $role }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $port := get (dict "controller" 7000 "storage" 7100 "cache" 7200 "gateway" 6379) $role }}
{{- $hasDisk := has $role (list "controller" "storage") }}
{{- $hasDatabase := and $database (ne $role "gateway") }}
{{- $fronts := and $.Values.front.enabled (eq $role "cache") }}
{{- $labels := set (include "rangefence.labels" $ | fromYaml) "app.kubernetes.io/component" $role | toJson }}
{{- $set := lookup "apps/v1" "StatefulSet" $.Release.Namespace $name }}
{{- if and $set (not $hasDisk) }}
{{- fail "this upgrade would stop all cache servers and gateways at once. First upgrade to the chart of 0.4.1, and run its deploy/roll" }}
{{- end }}
---
apiVersion: apps/v1
kind: {{ ternary "StatefulSet" "Deployment" $hasDisk }}
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
  {{- if $hasDisk }}
  annotations: {disk: {{ $own.disk | quote }}} # deploy/roll gives each claim this size.
  {{- end }}
spec:
  replicas: {{ $own.replicas }}
  {{- if $hasDisk }}
  serviceName: {{ $.Release.Name }}-nodes
  podManagementPolicy: Parallel # No node is ready until most of its peers run.
  # Kubernetes would replace a pod while another is down, so deploy/roll does it.
  {{- if not (dig "metadata" "annotations" "rolling" "" $set) }}{{/* The roll of 0.4.1 set it by hand there, and a rollback would unset it. */}}
  updateStrategy: {type: OnDelete}
  {{- end }}
  {{- else }}
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
  {{- end }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "rangefence.pod" $ | nindent 6 }}
      {{- with $own.pod }}{{ toYaml . | nindent 6 }}{{ end }}
      terminationGracePeriodSeconds: 330 # A cache server drains for up to 300 s.
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ $labels }}}
        {{- end }}
      {{- if and $hasDisk (not (hasKey $own.pod "affinity")) }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $labels }}}
      {{- end }}
      containers:
        - name: {{ $role }}
          image: {{ $own.image | default $.Values.image | quote }}
          {{- include "rangefence.container" $ | nindent 10 }}
          args:
            - {{ $role }}
            {{- range $setting, $value := $own.settings }}
            - {{ printf "--%s=%s" $setting (include "rangefence.literal" $value) | quote }}
            {{- end }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: RANGEFENCE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: RANGEFENCE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: RANGEFENCE_LISTEN, value: "$(POD_IP):{{ $port }}"}
            - {name: RANGEFENCE_TLS, value: /etc/rangefence}
            {{- if eq $role "gateway" }}
            - {name: RANGEFENCE_CACHE_SERVERS, value: "{{ $.Release.Name }}-cache.{{ $.Release.Namespace }}.svc:7200"}
            - {name: RANGEFENCE_PLAIN_WRITES, value: {{ include "rangefence.literal" $own.plainWrites | quote }}}
            {{- else }}
            - {name: RANGEFENCE_CONTROLLERS, value: "{{ include "rangefence.controllers" $ }}"}
            {{- end }}
            {{- if $hasDisk }}
            - {name: RANGEFENCE_ADVERTISE, value: "$(RANGEFENCE_NAME).{{ include "rangefence.domain" $ }}:{{ $port }}"}
            - {name: RANGEFENCE_DATA, value: /var/lib/rangefence/data}
            {{- end }}
            {{- if and (eq $role "controller") (not $database) }}
            - {name: RANGEFENCE_INITIAL_STORAGE, value: "{{ min 3 $.Values.storage.replicas }}"}
            {{- end }}
            {{- if $hasDatabase }}
            - {name: RANGEFENCE_STORE, value: {{ include "rangefence.literal" $database | quote }}}
            - {name: PGPASSWORD, valueFrom: {secretKeyRef: {name: {{ $.Release.Name }}-postgres, key: password}}}
            {{- end }}
            {{- if $fronts }}
            - {name: RANGEFENCE_FRONT, valueFrom: {secretKeyRef: {name: {{ $.Release.Name }}-front, key: url}}}
            {{- end }}
          ports:
            - {name: main, containerPort: {{ $port }}}
            - {name: https, containerPort: {{ add $port 1000 }}}
          resources:
            requests: {cpu: {{ $own.cpu | quote }}, memory: {{ $own.memory | quote }}}
            limits: {memory: {{ $own.memory | quote }}} # A limit on CPU would pause the node.
          {{- if eq $role "gateway" }}
          lifecycle:
            preStop: {sleep: {seconds: 5}} # Its Service sends it new connections for a moment more.
          {{- end }}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 600
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 3
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: tls, mountPath: /etc/rangefence, readOnly: true}
            {{- if $hasDisk }}
            - {name: data, mountPath: /var/lib/rangefence}
            {{- end }}
            {{- if $hasDatabase }}
            - {name: postgres, mountPath: /etc/postgres, readOnly: true}
            {{- end }}
            {{- if $fronts }}
            - {name: front, mountPath: /etc/front, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: tls, secret: {secretName: {{ $name }}, defaultMode: 0440}}
        {{- if $hasDatabase }}
        - {name: postgres, secret: {secretName: {{ $.Release.Name }}-postgres, defaultMode: 0440}}
        {{- end }}
        {{- if $fronts }}
        - {name: front, secret: {secretName: {{ $.Release.Name }}-front, defaultMode: 0440}}
        {{- end }}
  {{- if $hasDisk }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        {{- if $set }}{{/* Kubernetes refuses any change to it. */}}
        resources: {{ (first $set.spec.volumeClaimTemplates).spec.resources | toJson }}
        {{- else }}
        resources: {requests: {storage: {{ $own.disk | quote }}}}
        {{- end }}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
{{- if not $hasDisk }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports: [{name: main, port: {{ $port }}}]
{{- end }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "rangefence.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Nodes need each other in order to become ready, and to drain.
  selector: {{- include "rangefence.labels" . | nindent 4 }}
