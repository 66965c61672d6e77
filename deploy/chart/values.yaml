# An image that you have built from deploy/Dockerfile. A role's own `image` wins over it.
image: rangefence:0.6.0
imagePullSecrets: []

# With an address, the data lives in PostgreSQL, and there are no storage nodes.
# The Secret RELEASE-postgres has `password`, and other files, which appear in /etc/postgres.
postgres:
  url: ""

# Has the cache servers front your own tables (docs/front.md). The Secret RELEASE-front has `url`,
# the database's whole address with its password, and other files, which appear in /etc/front.
front:
  enabled: false

# Needs the Prometheus Operator, and the Secret RELEASE-monitor with `user`, `secret` and `ca.pem`.
monitoring:
  enabled: false
  labels: {}

# `settings` takes those of docs/configuration.md, such as `lease-term: 4s`.
# `pod` is added to the pod's spec, for a nodeSelector or tolerations.
controller:
  replicas: 3
  image: ""
  cpu: 1
  memory: 2Gi
  disk: 10Gi
  storageClass: ""
  settings: {}
  pod: {}

storage:
  replicas: 3
  image: ""
  cpu: 2
  memory: 4Gi
  disk: 100Gi
  storageClass: ""
  settings: {}
  pod: {}

cache:
  replicas: 3
  image: ""
  cpu: 2
  memory: 4Gi # At least 1Gi more than the setting.
  settings:
    memory: 2g
  pod: {}

gateway:
  replicas: 2
  image: ""
  cpu: 1
  memory: 2Gi
  plainWrites: none
  settings: {}
  pod: {}
