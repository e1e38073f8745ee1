# overload.yaml with objects of 1 MiB. Set --rate to the cluster's capacity.
name: overload-large
seed: 13
warmup: 2s
duration: 28s
rate: 200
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
  - {at: 2s, rate_multiplier: 3}
  - {at: 7s, rate_multiplier: 10}
  - {at: 12s, rate_multiplier: 30}
  - {at: 17s, rate_multiplier: 0.5}
