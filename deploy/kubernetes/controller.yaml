apiVersion: v1
kind: ServiceAccount
metadata: {name: tierstore-csi-controller, namespace: tierstore}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tierstore-csi-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses], verbs: [get, list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tierstore-csi-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tierstore-csi-controller}
subjects:
  - {kind: ServiceAccount, name: tierstore-csi-controller, namespace: tierstore}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: tierstore-csi-leader-election, namespace: tierstore}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, list, watch, create, update, delete]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: tierstore-csi-leader-election, namespace: tierstore}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: tierstore-csi-leader-election}
subjects:
  - {kind: ServiceAccount, name: tierstore-csi-controller, namespace: tierstore}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tierstore-csi-controller, namespace: tierstore}
spec:
  replicas: 2
  selector:
    matchLabels: {app: tierstore-csi-controller}
  template:
    metadata:
      labels: {app: tierstore-csi-controller}
    spec:
      serviceAccountName: tierstore-csi-controller
      priorityClassName: system-cluster-critical
      # Both containers run as one user, because the socket is private.
      securityContext: {runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532}
      containers:
        - name: driver
          image: tierstore
          args: [csi, --config=/etc/tierstore/csi.yaml, --endpoint=unix:///csi/csi.sock, --volume-prefix=volumes/]
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: client, mountPath: /etc/tierstore, readOnly: true}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election, --timeout=60s]
          volumeMounts:
            - {name: socket, mountPath: /csi}
      volumes:
        - {name: socket, emptyDir: {}}
        - name: client
          secret: {secretName: tierstore-client, defaultMode: 0440}
