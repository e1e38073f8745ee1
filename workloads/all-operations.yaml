# Every operation, distribution and field of the format, with a load spike and two faults.
name: all-operations
seed: 4
warmup: 3s
duration: 30s
rate: 2000
site_weights: [2, 1, 1]
interface: sdk
limits: {inline: 0.1, memory_cache: 0.25, disk_cache: 1.0}
datasets:
  - name: accounts
    prefix: accounts/
    count: 5000
    size: {distribution: lognormal, median: 1KiB, min: 64B, max: 32KiB, sigma: 1.0}
  - name: sessions
    prefix: web/sessions/
    count: 500
    size: {distribution: uniform, min: 100B, max: 2KiB}
  - name: videos
    prefix: videos/
    count: 8
    size: {distribution: fixed, median: 6MiB}
  - name: halls
    prefix: halls/
    count: 4
    size: {distribution: fixed, median: 4KiB}
  - name: tickets
    prefix: tickets/
    count: 0
    size: {distribution: fixed, median: 256B}
operations:
  - {type: get, weight: 40, dataset: accounts, keys: {distribution: zipf, theta: 1.2, shift_every: 10s, site_affinity: 0.8}}
  - {type: put, weight: 4, dataset: accounts, keys: {distribution: hotspot, hot_keys: 500, hot_fraction: 0.5}}
  - {type: update, weight: 2, dataset: accounts, keys: {distribution: uniform}}
  - {type: create, weight: 4, dataset: sessions}
  - {type: delete, weight: 2, dataset: sessions, keys: {distribution: latest, theta: 0.8}}
  - {type: get, weight: 15, dataset: sessions, keys: {distribution: latest, theta: 0.9}}
  - {type: list, weight: 1, dataset: sessions, limit: 50, keys: {distribution: latest, theta: 0.5}}
  - {type: range_get, weight: 3, dataset: videos, length: 64KiB, keys: {distribution: uniform}}
  - {type: put, weight: 0.01, dataset: videos, keys: {distribution: uniform}}
  - {type: get, weight: 10, dataset: halls, keys: {distribution: uniform}}
  - {type: reserve, weight: 4, dataset: halls, keys: {distribution: uniform}, creates: [{dataset: tickets, count: 1}]}
  - type: transaction
    weight: 2
    dataset: transfer
    reads: [{dataset: accounts, count: 1, keys: {distribution: uniform}}]
    updates: [{dataset: accounts, count: 2, keys: {distribution: uniform}}]
    creates: [{dataset: tickets, count: 1}]
  - type: transaction
    weight: 1
    dataset: statement
    reads: [{dataset: accounts, count: 4, keys: {distribution: zipf, theta: 0.5}}]
phases:
  - {at: 2s, rate_multiplier: 3}
  - {at: 4s, rate_multiplier: 1}
faults:
  - {at: 5s, action: pause, target: "node:any@0", duration: 3s}
  - {at: 15s, action: partition, target: "site:2", duration: 7s}
