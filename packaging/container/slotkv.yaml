# A cluster of four nodes. docs/operations.md lists what it needs: etcd, the Secret `slotkv`, and
# seccomp.json on each machine. Set the image, --etcd, the sizes and the storage class.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: slotkv
spec:
  replicas: 4
  serviceName: slotkv-nodes
  # No node is ready without its peers, so they cannot start one after the other.
  podManagementPolicy: Parallel
  # Leaderships return to a restarted node before the next one stops.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: slotkv}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # On SIGTERM the node hands over its leaderships before it exits.
      terminationGracePeriodSeconds: 90
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: slotkv}
      securityContext:
        runAsNonRoot: true
        fsGroup: 700
        fsGroupChangePolicy: OnRootMismatch
        # The default profiles of container runtimes block io_uring.
        seccompProfile: {type: Localhost, localhostProfile: slotkv.json}
      containers:
        - name: slotkv
          image: slotkv
          args:
            - --node=$(POD_NAME)
            - --etcd=etcd:2379
            - --data-directory=/var/lib/slotkv/data
            - --disk=90GiB
            - --listen=[$(POD_IP)]:7000
            - --peer-listen=[$(POD_IP)]:17000
            - --metrics-listen=[$(POD_IP)]:9700
            - --password-file=/etc/slotkv/password
            - --admin-password-file=/etc/slotkv/admin-password
            - --peer-secret-file=/etc/slotkv/peer-secret
            - --etcd-user=slotkv
            - --etcd-password-file=/etc/slotkv/etcd-password
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: client, containerPort: 7000}
            - {name: peer, containerPort: 17000}
            - {name: metrics, containerPort: 9700}
          # The node derives `cores` and `memory` from these limits.
          resources:
            limits: {cpu: "4", memory: 8Gi}
          # It passes during recovery. The delay allows for allocating the memory.
          startupProbe:
            httpGet: {path: /live, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /live, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/slotkv}
            - {name: secrets, mountPath: /etc/slotkv, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: slotkv}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Any two nodes may hold two of a slot's three replicas.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: slotkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv}
---
# The seed address of clients, which then connect to the pods' own addresses.
apiVersion: v1
kind: Service
metadata:
  name: slotkv
spec:
  selector: {app.kubernetes.io/name: slotkv}
  ports:
    - {name: client, port: 7000}
---
# One DNS record per pod, for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: slotkv-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: slotkv}
  ports:
    - {name: metrics, port: 9700}
---
# Creates the cluster in etcd, and logs its ID. It never changes an existing cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: slotkv-init
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: Localhost, localhostProfile: slotkv.json}
      containers:
        - name: init
          image: slotkv
          command: [slotkv, cluster, init]
          args:
            - --nodes=4
            - --etcd=etcd:2379
            - --etcd-user=slotkv
            - --etcd-password-file=/etc/slotkv/etcd-password
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/slotkv, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: slotkv}
