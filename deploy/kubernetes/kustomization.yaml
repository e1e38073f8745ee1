# Installs the CSI driver. It needs the secret tierstore-client; see docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - driver.yaml
  - controller.yaml
  - node.yaml
  - mounter.yaml
# components: [snapshots]
images:
  # The image built from deploy/Dockerfile, in a registry that the cluster can read.
  - name: tierstore
    newName: registry.example/tierstore
    newTag: latest
