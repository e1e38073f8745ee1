# The node service. It can restart or be upgraded while volumes are in use.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tierstore-csi-node, namespace: tierstore}
spec:
  selector:
    matchLabels: {app: tierstore-csi-node}
  template:
    metadata:
      labels: {app: tierstore-csi-node}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      # After a remount, the driver restores the mount flags in each container's namespace.
      hostPID: true
      containers:
        - name: driver
          image: tierstore
          args: [csi, --config=/etc/tierstore/csi.yaml, --endpoint=unix:///csi/csi.sock, --node-id=$(NODE_NAME), --external-mounter]
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          securityContext: {privileged: true}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: pods, mountPath: /var/lib/kubelet/pods, mountPropagation: Bidirectional}
            - {name: state, mountPath: /var/lib/tierstore-csi, mountPropagation: Bidirectional}
            - {name: client, mountPath: /etc/tierstore, readOnly: true}
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
          args: [--csi-address=/csi/csi.sock, --kubelet-registration-path=/var/lib/kubelet/plugins/csi.tierstore.example/csi.sock]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - name: socket
          hostPath: {path: /var/lib/kubelet/plugins/csi.tierstore.example, type: DirectoryOrCreate}
        - name: registration
          hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}
        - name: pods
          hostPath: {path: /var/lib/kubelet/pods, type: Directory}
        - name: state
          hostPath: {path: /var/lib/tierstore-csi, type: DirectoryOrCreate}
        - name: client
          secret: {secretName: tierstore-client, defaultMode: 0400}
