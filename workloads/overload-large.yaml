# overload.yaml with objects of 1 MiB, which go to the block store.
name: overload-large
seed: 13
warmup: 0s
duration: 45s
rate: 800
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: objects
    prefix: objects/
    count: 200
    size: {distribution: fixed, median: 1MiB}
operations:
  - {type: get, weight: 12.5, dataset: objects, keys: {distribution: uniform}}
  - {type: put, weight: 1, dataset: objects, keys: {distribution: uniform}}
phases:
  - {at: 0s, rate_multiplier: 0.5}
  - {at: 6s, rate_multiplier: 1}
  - {at: 12s, rate_multiplier: 3}
  - {at: 19s, rate_multiplier: 10}
  - {at: 26s, rate_multiplier: 30}
  - {at: 33s, rate_multiplier: 0.5}
