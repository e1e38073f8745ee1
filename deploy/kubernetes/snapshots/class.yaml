apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: tierstore
driver: csi.tierstore.example
deletionPolicy: Delete
