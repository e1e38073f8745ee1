# Nine nodes' share of the target's writes, which are 133 a second for each node. They overwrite
# destaged values evenly, so every pack becomes sparse. The nodes' block_bytes should stay level.
name: overwrites
seed: 1
warmup: 10s
duration: 30m
rate: 1200
site_weights: [1, 1, 1]
interface: sdk
limits: {inline: 0.02, memory_cache: 0.25, disk_cache: 1.0}
datasets:
  - name: values
    prefix: values/
    count: 300000
    size: {distribution: uniform, min: 1KiB, max: 3KiB}
operations:
  - {type: put, weight: 1, dataset: values, keys: {distribution: uniform}}
