# The writes of booking.yaml with 16-byte values and site 1 down. It loads the ordering
# of transactions, and not the links.
name: small-writes
seed: 1
warmup: 2s
duration: 14s
rate: 20000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - {name: seat_maps, prefix: seatmaps/, count: 200000, size: {distribution: fixed, median: 16B}}
  - {name: carts, prefix: carts/, count: 50000, size: {distribution: fixed, median: 16B}}
  - {name: bookings, prefix: bookings/, count: 0, size: {distribution: fixed, median: 16B}}
operations:
  - {type: put, weight: 7, dataset: carts, keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - type: transaction
    weight: 3
    dataset: seat_maps
    updates: [{dataset: seat_maps, count: 1, keys: {distribution: zipf, theta: 0.4, site_affinity: 0.7}}]
    creates: [{dataset: bookings, count: 1}]
phases:
  - {at: 2s, rate_multiplier: 3}
  - {at: 4s, rate_multiplier: 6}
faults:
  - {at: 0s, action: kill, target: "site:1"}
