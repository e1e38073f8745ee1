# Adds VolumeSnapshots. It needs their CRDs and controller, and the secret tierstore-snapshots; see docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
resources:
  - class.yaml
patches:
  - target: {kind: ClusterRole, name: tierstore-csi-controller}
    patch: |
      - op: add
        path: /rules/-
        value: {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshots, volumesnapshotclasses], verbs: [get, list, watch]}
      - op: add
        path: /rules/-
        value: {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents, volumesnapshotcontents/status], verbs: [get, list, watch, update, patch]}
  - target: {kind: Deployment, name: tierstore-csi-controller}
    patch: |
      - op: add
        path: /spec/template/spec/containers/0/args/-
        value: --snapshot-config=/etc/tierstore-snapshots/csi-snapshots.yaml
      - op: add
        path: /spec/template/spec/containers/0/volumeMounts/-
        value: {name: administrator, mountPath: /etc/tierstore-snapshots, readOnly: true}
      - op: add
        path: /spec/template/spec/volumes/-
        value: {name: administrator, secret: {secretName: tierstore-snapshots, defaultMode: 0440}}
      - op: add
        path: /spec/template/spec/containers/-
        value:
          name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.0
          args: [--csi-address=/csi/csi.sock, --leader-election]
          volumeMounts:
            - {name: socket, mountPath: /csi}
