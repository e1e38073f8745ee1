# Owns the mount processes. Deleting one of these pods disconnects the open files
# on its host, so an upgrade waits until an operator deletes the pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tierstore-csi-mounter, namespace: tierstore}
spec:
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tierstore-csi-mounter}
  template:
    metadata:
      labels: {app: tierstore-csi-mounter}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      # A mount reads the groups and process IDs of its callers from /proc.
      hostPID: true
      containers:
        - name: mounter
          image: tierstore
          args: [csi, mounter, --config=/etc/tierstore/csi.yaml]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: state, mountPath: /var/lib/tierstore-csi, mountPropagation: Bidirectional}
            - {name: client, mountPath: /etc/tierstore, readOnly: true}
      volumes:
        - name: state
          hostPath: {path: /var/lib/tierstore-csi, type: DirectoryOrCreate}
        - name: client
          secret: {secretName: tierstore-client, defaultMode: 0400}
