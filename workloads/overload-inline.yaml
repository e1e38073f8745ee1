# overload.yaml with only writes of 64 KiB, the largest values that travel in the log.
name: overload-inline
seed: 14
warmup: 0s
duration: 45s
rate: 1000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: objects
    prefix: objects/
    count: 1000
    size: {distribution: fixed, median: 64KiB}
operations:
  - {type: put, weight: 1, dataset: objects, keys: {distribution: uniform}}
phases:
  - {at: 0s, rate_multiplier: 0.5}
  - {at: 6s, rate_multiplier: 1}
  - {at: 12s, rate_multiplier: 3}
  - {at: 19s, rate_multiplier: 10}
  - {at: 26s, rate_multiplier: 30}
  - {at: 33s, rate_multiplier: 0.5}
