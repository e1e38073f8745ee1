# Each kind of site outage, alone and with one more node. Every fault lasts 8 s,
# and the next starts 8 s after it ends. `schedules` is never written, so its
# reads have no write in flight.
name: outages
seed: 1
warmup: 5s
duration: 100s
rate: 2000
site_weights: [1, 1, 1]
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
  - {at: 4s, action: kill, target: "site:0", duration: 8s}
  - {at: 20s, action: pause, target: "site:1", duration: 8s}
  - {at: 36s, action: partition, target: "site:2", duration: 8s}
  - {at: 52s, action: kill, target: "site:1", duration: 8s}
  - {at: 52s, action: kill, target: "node:any@0", duration: 8s}
  - {at: 68s, action: pause, target: "site:2", duration: 8s}
  - {at: 68s, action: pause, target: "node:any@1", duration: 8s}
  - {at: 84s, action: partition, target: "site:0", duration: 8s}
  - {at: 84s, action: partition, target: "node:any@2", duration: 8s}
