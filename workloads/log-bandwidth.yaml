# Loads the streams with writes of the size of bookings. The keys are few enough
# to stay inline, so nothing is destaged.
name: log-bandwidth
seed: 1
warmup: 3s
duration: 10s
rate: 20000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: carts
    prefix: carts/
    count: 50000
    size: {distribution: fixed, median: 2KiB}
operations:
  - {type: put, weight: 1, dataset: carts, keys: {distribution: uniform}}
