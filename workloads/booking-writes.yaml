# The writes of booking.yaml with their real sizes and site 1 down. It loads the voters'
# links, or with packs those of the executors and the block store.
name: booking-writes
seed: 1
warmup: 4s
duration: 10s
rate: 20000
site_weights: [1, 1, 1]
interface: sdk
datasets:
  - name: seat_maps
    prefix: seatmaps/
    count: 50000
    size: {distribution: lognormal, median: 2KiB, min: 256B, max: 32KiB, sigma: 0.7}
  - {name: carts, prefix: carts/, count: 20000, size: {distribution: uniform, min: 256B, max: 2KiB}}
  - {name: bookings, prefix: bookings/, count: 0, size: {distribution: uniform, min: 512B, max: 2KiB}}
operations:
  - {type: put, weight: 7, dataset: carts, keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - type: transaction
    weight: 3
    dataset: seat_maps
    updates: [{dataset: seat_maps, count: 1, keys: {distribution: zipf, theta: 0.4, site_affinity: 0.7}}]
    creates: [{dataset: bookings, count: 1}]
faults:
  - {at: 0s, action: kill, target: "site:1"}
