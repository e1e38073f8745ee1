# Half of the rate, then 1, 3, 10 and 30 times the rate, then half again. Set --rate to the
# capacity of the cluster. Rejections are expected; successful throughput must stay above 70%
# of its peak, and the SLO must return within 10 s in the last phase. The first phase is the
# control: if it misses the SLO, the rate is too high to measure a recovery.
name: overload
seed: 12
warmup: 0s
duration: 45s
rate: 25000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: objects
    prefix: objects/
    count: 100000
    size: {distribution: fixed, median: 1KiB}
operations:
  - {type: get, weight: 1, dataset: objects, keys: {distribution: uniform}}
  - {type: put, weight: 1, dataset: objects, keys: {distribution: uniform}}
phases:
  - {at: 0s, rate_multiplier: 0.5}
  - {at: 6s, rate_multiplier: 1}
  - {at: 12s, rate_multiplier: 3}
  - {at: 19s, rate_multiplier: 10}
  - {at: 26s, rate_multiplier: 30}
  - {at: 33s, rate_multiplier: 0.5}
