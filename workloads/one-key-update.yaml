# Read-modify-write of one key from every site, at several times the rate that a
# key can accept, while that key and others are read. Most updates must fail with
# a conflict; what counts is the commits of each site and the other keys' latency.
name: one-key-update
seed: 11
warmup: 3s
duration: 20s
rate: 2000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: counter
    prefix: hot/
    count: 1
    size: {distribution: fixed, median: 1KiB}
  - name: others
    prefix: others/
    count: 20000
    size: {distribution: fixed, median: 1KiB}
operations:
  - {type: update, weight: 3, dataset: counter, keys: {distribution: uniform}}
  - {type: get, weight: 7, dataset: counter, keys: {distribution: uniform}}
  - {type: get, weight: 83, dataset: others, keys: {distribution: uniform}}
  - {type: put, weight: 7, dataset: others, keys: {distribution: uniform}}
