# Three table servers. docs/guides/kubernetes.md lists the values to change and the secrets to create.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tablelog
data:
  TABLELOG_WAREHOUSE: s3://BUCKET/warehouse
  AWS_REGION: REGION
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tablelog
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: tablelog
spec:
  # Clients choose servers and track their readiness, so each needs a stable name and no proxy.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tablelog}
  ports:
    - {name: grpc, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: tablelog-http
spec:
  selector: {app.kubernetes.io/name: tablelog}
  ports:
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tablelog
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tablelog}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tablelog
spec:
  serviceName: tablelog
  replicas: 3
  podManagementPolicy: Parallel
  # Clients send few reads to a restarted server until it has filled its cache.
  minReadySeconds: 15
  selector:
    matchLabels: {app.kubernetes.io/name: tablelog}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tablelog}
    spec:
      serviceAccountName: tablelog
      enableServiceLinks: false
      terminationGracePeriodSeconds: 75
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tablelog}
      containers:
        - name: server
          image: registry.example.com/tablelog-server:VERSION
          args:
            - server
            - --bind=0.0.0.0
            - --advertised-address=$(POD_NAME).tablelog.$(POD_NAMESPACE).svc:7400
            - --tls-certificate=/etc/tablelog/tls/tls.crt
            - --tls-key=/etc/tablelog/tls/tls.key
            - --token-file=/etc/tablelog/tokens/tokens.json
          envFrom:
            - configMapRef: {name: tablelog}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - name: TABLELOG_CA_FILE
              value: /etc/tablelog/tls/ca.crt
            - name: TABLELOG_TOKEN
              valueFrom:
                secretKeyRef: {name: tablelog-tokens, key: server-token}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
          resources:
            requests: {cpu: "8", memory: 16Gi}
            # The server, its worker and its sequencer size their heaps from this limit.
            limits: {memory: 16Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/tablelog/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/tablelog/tokens, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: tablelog-tls}
        - name: tokens
          secret:
            secretName: tablelog-tokens
            items: [{key: tokens.json, path: tokens.json}]
        - name: temporary
          emptyDir: {}
