# A site dies, and its clients move to survivors that never cached their keys.
# Each site reads only its own third of the keys until then. Run it with
# --nodes-per-site 30 --clear-caches. To see the failure, add a --settings file
# that contains "storage: {disable_stampede_control: true}".
name: stampede
seed: 1
warmup: 15s
duration: 25s
rate: 6000
interface: sdk
limits: {inline: 0.02, memory_cache: 0.25, disk_cache: 2.0}
datasets:
  - name: pages
    prefix: pages/
    count: 12000
    size: {distribution: lognormal, median: 16KiB, min: 1KiB, max: 64KiB, sigma: 0.5}
  - name: carts
    prefix: carts/
    count: 1000
    size: {distribution: fixed, median: 512B}
operations:
  - {type: get, weight: 98, dataset: pages, keys: {distribution: zipf, theta: 0.8, site_affinity: 1}}
  - {type: put, weight: 2, dataset: carts, keys: {distribution: uniform}}
faults:
  - {at: 5s, action: kill, target: "site:1"}
