# 3, 10 and 30 times the rate, then back. Set --rate to the cluster's capacity,
# which bench --search on peer-mix.yaml finds. Rejections are expected; successful
# throughput must stay above 70% of its peak, and the SLO must return in the last phase.
name: overload
seed: 12
warmup: 3s
duration: 45s
rate: 10000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: objects
    prefix: objects/
    count: 100000
    size: {distribution: fixed, median: 1KiB}
operations:
  - {type: get, weight: 12.5, dataset: objects, keys: {distribution: zipf, theta: 0.6}}
  - {type: put, weight: 1, dataset: objects, keys: {distribution: zipf, theta: 0.6}}
phases:
  - {at: 6s, rate_multiplier: 3}
  - {at: 14s, rate_multiplier: 10}
  - {at: 22s, rate_multiplier: 30}
  - {at: 30s, rate_multiplier: 0.5}
