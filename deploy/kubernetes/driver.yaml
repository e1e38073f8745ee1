apiVersion: v1
kind: Namespace
metadata:
  name: tierstore
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.tierstore.example
spec:
  attachRequired: false
  # Otherwise the kubelet could change the owner of every file on each mount.
  fsGroupPolicy: None
  volumeLifecycleModes: [Persistent]
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: tierstore
provisioner: csi.tierstore.example
# With Delete, removing a claim deletes its files in all three sites.
reclaimPolicy: Retain
volumeBindingMode: Immediate
