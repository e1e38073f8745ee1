# The traffic of booking.yaml, while single voters and then whole sites fall silent.
# At first s1n1 and s2n0 lead their sites' streams.
name: booking-faults
seed: 1
warmup: 5s
duration: 56s
rate: 10000
site_weights: [1, 1, 1]
interface: mount
limits: {inline: 0.1, memory_cache: 0.25, disk_cache: 1.0}
datasets:
  - name: seat_maps
    prefix: seatmaps/
    count: 200000
    size: {distribution: lognormal, median: 2KiB, min: 256B, max: 32KiB, sigma: 0.7}
  - name: fares
    prefix: fares/
    count: 50000
    size: {distribution: lognormal, median: 1KiB, min: 128B, max: 16KiB, sigma: 0.8}
  - name: carts
    prefix: carts/
    count: 200000
    size: {distribution: uniform, min: 256B, max: 2KiB}
  - name: bookings
    prefix: bookings/
    count: 20000
    size: {distribution: uniform, min: 512B, max: 2KiB}
operations:
  - {type: get, weight: 75, dataset: seat_maps, keys: {distribution: zipf, theta: 0.99, site_affinity: 0.7}}
  - {type: get, weight: 35, dataset: fares, keys: {distribution: zipf, theta: 1.1}}
  - {type: get, weight: 10, dataset: carts, keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - {type: get, weight: 5, dataset: bookings, keys: {distribution: latest, theta: 0.9}}
  - {type: put, weight: 6.8, dataset: carts, keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - {type: put, weight: 0.2, dataset: fares, keys: {distribution: zipf, theta: 0.5}}
  - type: transaction
    weight: 3
    dataset: seat_maps
    updates: [{dataset: seat_maps, count: 1, keys: {distribution: zipf, theta: 0.4, site_affinity: 0.7}}]
    creates: [{dataset: bookings, count: 1}]
faults:
  - {at: 1s, action: pause, target: "node:s1n0", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n1", duration: 2s}
  - {at: 15s, action: partition, target: "node:s2n0", duration: 2s}
  - {at: 22s, action: kill, target: "node:s0n1", duration: 2s}
  - {at: 30s, action: pause, target: "site:2", duration: 2s}
  - {at: 41s, action: partition, target: "site:0", duration: 2s}
  - {at: 52s, action: kill, target: "site:1"}
