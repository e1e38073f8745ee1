# The gets of booking.yaml on few files and two sites, for the null server of tools/fusebench.
name: null-gets
seed: 1
warmup: 4s
duration: 8s
rate: 10000
site_weights: [1, 0, 1]
interface: mount
datasets:
  - name: seat_maps
    prefix: seatmaps/
    count: 2000
    size: {distribution: lognormal, median: 2KiB, min: 256B, max: 32KiB, sigma: 0.7}
operations:
  - {type: get, weight: 1, dataset: seat_maps, keys: {distribution: zipf, theta: 0.99}}
