# An example, not tested on a cluster. It expects:
#   the Secret firth-tls: tls.crt, tls.key and ca.crt, for the names
#     firth.lake.svc, *.firth-nodes.lake.svc and that of the load balancer
#   the Secret firth-tokens: "first.secret", from `openssl rand -hex 32`
#   a role for the service account that may get, put, list and delete under the store's prefix
# Nodes reload both Secrets when they change.
#
# Nodes keep nothing on disk. This is a StatefulSet only to give each pod a name that its
# certificate covers.
apiVersion: v1
kind: ServiceAccount
metadata: { name: firth, namespace: lake }
---
apiVersion: v1
kind: Service
metadata: { name: firth, namespace: lake }
spec:
  selector: { app: firth }
  ports:
    - { name: https, port: 8471 }
    - { name: flight, port: 8472 }
    - { name: kafka, port: 8473 }
---
# The way in from outside. Clients there cannot reach a bucket's owner, so nodes forward their writes.
# It must pass TCP through, since clients upgrade their connections to Firth's own protocols.
apiVersion: v1
kind: Service
metadata: { name: firth-external, namespace: lake }
spec:
  type: LoadBalancer
  selector: { app: firth }
  ports:
    - { name: https, port: 443, targetPort: https }
    - { name: flight, port: 8472 }
---
apiVersion: v1
kind: Service
metadata: { name: firth-nodes, namespace: lake }
spec:
  clusterIP: None
  # Nodes call each other while they join and while they drain.
  publishNotReadyAddresses: true
  selector: { app: firth }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: firth, namespace: lake }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: firth }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: firth, namespace: lake }
spec:
  serviceName: firth-nodes
  replicas: 4
  podManagementPolicy: Parallel
  # A new image restarts one pod at a time, each after the last has been ready for long enough to
  # warm up. Then run `firth upgrade finish`. docs/upgrade.md has a faster way for large clusters,
  # and the steps from 0.5.0, which cannot roll.
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: 30
  selector:
    matchLabels: { app: firth }
  template:
    metadata:
      labels: { app: firth }
    spec:
      serviceAccountName: firth
      # A node drains within 25 s of SIGTERM.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: firth }
      # Otherwise Kubernetes sets FIRTH_PORT to the Service's address, and firth reads it as --port.
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      containers:
        - name: firth
          image: firth:0.7.0
          env:
            - name: FIRTH_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: FIRTH_STORE, value: "s3://my-lake/firth" }
            - { name: FIRTH_REGION, value: eu-west-1 }
            - { name: FIRTH_HOST, value: 0.0.0.0 }
            - { name: FIRTH_ADVERTISE, value: $(FIRTH_NAME).firth-nodes.lake.svc }
            # For Kafka clients outside, add this port to firth-external, and set
            # FIRTH_KAFKA_ADVERTISE to that load balancer's name.
            - { name: FIRTH_KAFKA_PORT, value: "8473" }
            - { name: FIRTH_MEMORY, value: 8g }
            - { name: FIRTH_TLS_CERT, value: /tls/tls.crt }
            - { name: FIRTH_TLS_KEY, value: /tls/tls.key }
            - { name: FIRTH_TLS_CA, value: /tls/ca.crt }
            - { name: FIRTH_TOKEN_KEYS, value: /tokens }
          ports:
            - { name: https, containerPort: 8471 }
            - { name: flight, containerPort: 8472 }
            - { name: kafka, containerPort: 8473 }
          # No CPU limit: a node that is throttled for 2 s loses its buckets.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          startupProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 60
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 2
          livenessProbe:
            httpGet: { path: /health, port: https, scheme: HTTPS }
            timeoutSeconds: 5
          volumeMounts:
            - { name: tls, mountPath: /tls, readOnly: true }
            - { name: tokens, mountPath: /tokens, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: firth-tls, defaultMode: 0440 }
        - name: tokens
          secret: { secretName: firth-tokens, defaultMode: 0440 }
