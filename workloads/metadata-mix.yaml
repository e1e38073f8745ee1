# Loads the metadata service alone: small values that stay inline, skewed keys,
# and one write in three operations. Most transactions span three partitions.
name: metadata-mix
seed: 1
warmup: 5s
duration: 20s
rate: 20000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: rows
    prefix: rows/
    count: 400000
    size: {distribution: fixed, median: 64B}
  - name: events
    prefix: events/
    count: 0
    size: {distribution: fixed, median: 64B}
operations:
  - {type: get, weight: 4, dataset: rows, keys: {distribution: zipf, theta: 0.99}}
  - {type: put, weight: 1, dataset: rows, keys: {distribution: zipf, theta: 0.3}}
  - type: transaction
    weight: 1
    dataset: rows
    updates: [{dataset: rows, count: 2, keys: {distribution: zipf, theta: 0.2}}]
    creates: [{dataset: events, count: 1}]
