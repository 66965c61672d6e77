apiVersion: v2
name: rangefence
description: A sharded write-through cache whose reads are always as fresh as storage
version: 0.6.0
appVersion: 0.6.0
# From this release on, a pod has the label of its zone.
kubeVersion: ">=1.35.0-0"
