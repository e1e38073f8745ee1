# A few hot objects are held by the nodes that only cache, and are written now and
# then. A third of one site's cache nodes pause, and later a third of another's
# die. Run it with --nodes-per-site 30, so that most clients reach a node without
# an executor. To see the failure, add a --settings file that contains
# "metadata: {cache_coherence: push}": writes then stall for about 0.5 s. With
# "validate", every read that reaches a node also reaches an executor.
name: fan-out
seed: 1
warmup: 5s
duration: 20s
rate: 12000
interface: sdk
datasets:
  - name: fares
    prefix: fares/
    count: 64
    size: {distribution: fixed, median: 1KiB}
  - name: carts
    prefix: carts/
    count: 1000
    size: {distribution: fixed, median: 512B}
operations:
  - {type: get, weight: 989, dataset: fares, keys: {distribution: uniform}}
  - {type: put, weight: 1, dataset: fares, keys: {distribution: uniform}}
  - {type: put, weight: 10, dataset: carts, keys: {distribution: uniform}}
faults:
  - {at: 3s, action: pause, target: "node:s0n3", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n4", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n5", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n6", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n7", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n8", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n9", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n10", duration: 3s}
  - {at: 3s, action: pause, target: "node:s0n11", duration: 3s}
  - {at: 12s, action: kill, target: "node:s1n3"}
  - {at: 12s, action: kill, target: "node:s1n4"}
  - {at: 12s, action: kill, target: "node:s1n5"}
  - {at: 12s, action: kill, target: "node:s1n6"}
  - {at: 12s, action: kill, target: "node:s1n7"}
  - {at: 12s, action: kill, target: "node:s1n8"}
  - {at: 12s, action: kill, target: "node:s1n9"}
  - {at: 12s, action: kill, target: "node:s1n10"}
  - {at: 12s, action: kill, target: "node:s1n11"}
