# Small hot objects beside bulk reads and writes of objects that exceed the caches.
# Compare the small reads' tiers and latency with a run without the last two operations.
name: scan
seed: 1
warmup: 15s
duration: 20s
rate: 5000
interface: sdk
limits: {inline: 0.002, memory_cache: 0.05, disk_cache: 0.25}
datasets:
  - name: hot
    prefix: hot/
    count: 30000
    size: {distribution: lognormal, median: 2KiB, min: 256B, max: 32KiB, sigma: 0.7}
  - name: large
    prefix: large/
    count: 60
    size: {distribution: fixed, median: 16MiB}
operations:
  - {type: get, weight: 4800, dataset: hot, keys: {distribution: zipf, theta: 0.99}}
  - {type: put, weight: 187, dataset: hot, keys: {distribution: uniform}}
  - {type: get, weight: 12, dataset: large, keys: {distribution: uniform}}
  - {type: put, weight: 1, dataset: large, keys: {distribution: uniform}}
