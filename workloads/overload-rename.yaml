# overload.yaml through a mount, where each put renames a temporary file. The kernel locks the
# directory until a rename has committed, so each mount takes about 20 a second.
name: overload-rename
seed: 12
warmup: 0s
duration: 45s
rate: 120
site_weights: [1, 1, 1]
interface: mount
datasets:
  - name: objects
    prefix: objects/
    count: 5000
    size: {distribution: fixed, median: 1KiB}
operations:
  - {type: get, weight: 1, dataset: objects, keys: {distribution: uniform}}
  - {type: put, weight: 1, calls: [rename], dataset: objects, keys: {distribution: uniform}}
phases:
  - {at: 0s, rate_multiplier: 0.1}
  - {at: 6s, rate_multiplier: 1}
  - {at: 12s, rate_multiplier: 3}
  - {at: 19s, rate_multiplier: 10}
  - {at: 26s, rate_multiplier: 30}
  - {at: 33s, rate_multiplier: 0.5}
