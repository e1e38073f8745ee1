# A few hot objects are held by the nodes that only cache, and are written now and
# then. A third of those nodes pause in site 0, then in site 1, and then die in
# site 2. Run it with --nodes-per-site 30 --generator-processes 4, so that many
# reads reach a node without an executor. To see the failure, add a --settings file with
# "metadata: {cache_coherence: push}": every write then waits for the long lease
# of a stopped holder.
name: fan-out
seed: 1
warmup: 5s
duration: 20s
rate: 3000
interface: sdk
datasets:
  - name: fares
    prefix: fares/
    count: 32
    size: {distribution: fixed, median: 1KiB}
  - name: carts
    prefix: carts/
    count: 1000
    size: {distribution: fixed, median: 512B}
operations:
  - {type: get, weight: 970, dataset: fares, keys: {distribution: uniform}}
  - {type: put, weight: 5, dataset: fares, keys: {distribution: uniform}}
  - {type: put, weight: 25, dataset: carts, keys: {distribution: uniform}}
faults:
  - {at: 2s, action: pause, target: "node:s0n3", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n4", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n5", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n6", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n7", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n8", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n9", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n10", duration: 2s}
  - {at: 2s, action: pause, target: "node:s0n11", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n3", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n4", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n5", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n6", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n7", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n8", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n9", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n10", duration: 2s}
  - {at: 8s, action: pause, target: "node:s1n11", duration: 2s}
  - {at: 14s, action: kill, target: "node:s2n3"}
  - {at: 14s, action: kill, target: "node:s2n4"}
  - {at: 14s, action: kill, target: "node:s2n5"}
  - {at: 14s, action: kill, target: "node:s2n6"}
  - {at: 14s, action: kill, target: "node:s2n7"}
  - {at: 14s, action: kill, target: "node:s2n8"}
  - {at: 14s, action: kill, target: "node:s2n9"}
  - {at: 14s, action: kill, target: "node:s2n10"}
  - {at: 14s, action: kill, target: "node:s2n11"}
