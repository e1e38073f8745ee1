# overload.yaml with only reads of 64 KiB, of more bytes than nodes of 1 GiB keep in memory.
name: overload-cold
seed: 15
warmup: 0s
duration: 45s
rate: 5000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: objects
    prefix: objects/
    count: 6000
    size: {distribution: fixed, median: 64KiB}
operations:
  - {type: get, weight: 1, dataset: objects, keys: {distribution: uniform}}
phases:
  - {at: 0s, rate_multiplier: 0.5}
  - {at: 6s, rate_multiplier: 1}
  - {at: 12s, rate_multiplier: 3}
  - {at: 19s, rate_multiplier: 10}
  - {at: 26s, rate_multiplier: 30}
  - {at: 33s, rate_multiplier: 0.5}
