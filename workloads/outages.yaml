# Each kind of outage of site 1, alone and with one more node. All clients are in
# the other two sites, so every figure is the survivors'. Each fault lasts 7 s, and
# the next starts 7 s after it ends. Reads of `schedules` have no write in flight.
name: outages
seed: 1
warmup: 5s
duration: 100s
rate: 2000
site_weights: [1, 0, 1]
interface: sdk
datasets:
  - name: schedules
    prefix: schedules/
    count: 2000
    size: {distribution: uniform, min: 256B, max: 2KiB}
  - name: carts
    prefix: carts/
    count: 20000
    size: {distribution: uniform, min: 256B, max: 2KiB}
operations:
  - {type: get, weight: 80, dataset: schedules, keys: {distribution: zipf, theta: 0.99}}
  - {type: get, weight: 10, dataset: carts, keys: {distribution: uniform}}
  - {type: put, weight: 7, dataset: carts, keys: {distribution: uniform}}
  - {type: update, weight: 3, dataset: carts, keys: {distribution: uniform}}
faults:
  - {at: 2s, action: kill, target: "site:1", duration: 7s}
  - {at: 16s, action: pause, target: "site:1", duration: 7s}
  - {at: 30s, action: partition, target: "site:1", duration: 7s}
  - {at: 44s, action: wipe, target: "site:1", duration: 7s}
  - {at: 58s, action: kill, target: "site:1", duration: 7s}
  - {at: 58s, action: kill, target: "node:any@0", duration: 7s}
  - {at: 72s, action: pause, target: "site:1", duration: 7s}
  - {at: 72s, action: pause, target: "node:any@2", duration: 7s}
  - {at: 86s, action: partition, target: "site:1", duration: 7s}
  - {at: 86s, action: partition, target: "node:any@0", duration: 7s}
