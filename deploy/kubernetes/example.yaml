# Three pods that append to one file of a dynamic volume.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: shared}
spec:
  storageClassName: tierstore
  accessModes: [ReadWriteMany]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: writers}
spec:
  replicas: 3
  selector:
    matchLabels: {app: writers}
  template:
    metadata:
      labels: {app: writers}
    spec:
      containers:
        - name: writer
          image: busybox:1.37
          command: [sh, -c, 'while sleep 1; do echo "$HOSTNAME" >> /data/log; done']
          volumeMounts:
            # HostToContainer lets a replacement mount reach the running container.
            - {name: data, mountPath: /data, mountPropagation: HostToContainer}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: shared}
