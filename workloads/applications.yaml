# The booking traffic as ordinary programs make it: paths of six names, fstat after each open,
# fsync before each close, a temporary file and a rename, listings, and rewrites of the hottest files.
name: applications
seed: 1
warmup: 10s
duration: 40s
rate: 10000
site_weights: [1, 1, 1]
interface: mount
limits: {inline: 0.1, memory_cache: 0.25, disk_cache: 1.0}
datasets:
  - name: seat_maps
    prefix: airline/inventory/2027/seatmaps/
    count: 200000
    files_per_directory: 100
    size: {distribution: lognormal, median: 2KiB, min: 256B, max: 32KiB, sigma: 0.7}
  - name: fares
    prefix: airline/pricing/2027/fares/
    count: 50000
    files_per_directory: 100
    size: {distribution: lognormal, median: 1KiB, min: 128B, max: 16KiB, sigma: 0.8}
  - name: carts
    prefix: airline/sales/web/carts/
    count: 200000
    files_per_directory: 100
    size: {distribution: uniform, min: 256B, max: 2KiB}
  - name: bookings
    prefix: airline/sales/web/bookings/
    count: 20000
    size: {distribution: uniform, min: 512B, max: 2KiB}
operations:
  - {type: get, weight: 75, dataset: seat_maps, calls: [fstat], keys: {distribution: zipf, theta: 0.99, site_affinity: 0.7}}
  - {type: get, weight: 35, dataset: fares, calls: [fstat], keys: {distribution: zipf, theta: 1.1}}
  - {type: get, weight: 10, dataset: carts, calls: [fstat], keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - {type: get, weight: 5, dataset: bookings, calls: [fstat], keys: {distribution: latest, theta: 0.9}}
  - {type: list, weight: 0.5, dataset: seat_maps, calls: [fstat], limit: 200}
  - {type: list, weight: 0.5, dataset: carts, calls: [fstat], limit: 200}
  - {type: put, weight: 3.4, dataset: carts, calls: [fsync], keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - {type: put, weight: 3.4, dataset: carts, calls: [fsync, rename], keys: {distribution: zipf, theta: 0.6, site_affinity: 0.9}}
  - {type: put, weight: 0.1, dataset: fares, calls: [fsync], keys: {distribution: zipf, theta: 1.1}}
  - {type: put, weight: 0.1, dataset: fares, calls: [fsync, rename], keys: {distribution: zipf, theta: 1.1}}
  - type: transaction
    weight: 3
    dataset: seat_maps
    updates: [{dataset: seat_maps, count: 1, keys: {distribution: zipf, theta: 0.4, site_affinity: 0.7}}]
    creates: [{dataset: bookings, count: 1}]
faults:
  - {at: 10s, action: kill, target: "site:1"}
