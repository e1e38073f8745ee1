# A planned stop and restart of each node in turn. No request may fail, and no write may stall for 200 ms.
name: rolling-restart
seed: 1
warmup: 5s
duration: 50s
rate: 2000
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
  - {at: 2s, action: stop, target: "node:s0n0", duration: 2s}
  - {at: 7s, action: stop, target: "node:s0n1", duration: 2s}
  - {at: 12s, action: stop, target: "node:s0n2", duration: 2s}
  - {at: 17s, action: stop, target: "node:s1n0", duration: 2s}
  - {at: 22s, action: stop, target: "node:s1n1", duration: 2s}
  - {at: 27s, action: stop, target: "node:s1n2", duration: 2s}
  - {at: 32s, action: stop, target: "node:s2n0", duration: 2s}
  - {at: 37s, action: stop, target: "node:s2n1", duration: 2s}
  - {at: 42s, action: stop, target: "node:s2n2", duration: 2s}
