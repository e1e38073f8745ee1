# Sustained writes of several times the inline budget, while nodes are killed and
# wiped in the middle of destaging. To see the failure, add a --settings file that
# contains "storage: {disable_destage: true}": writers are refused once the
# budget is used up.
name: dirty-data
seed: 1
warmup: 5s
duration: 40s
rate: 2000
interface: sdk
limits: {inline: 4.0}
datasets:
  - name: events
    prefix: events/
    count: 2000
    size: {distribution: uniform, min: 2KiB, max: 6KiB}
operations:
  - {type: create, weight: 50, dataset: events}
  - {type: put, weight: 10, dataset: events, keys: {distribution: uniform}}
  - {type: delete, weight: 5, dataset: events, keys: {distribution: latest, theta: 0.5}}
  - {type: get, weight: 35, dataset: events, keys: {distribution: latest, theta: 0.5}}
faults:
  - {at: 8s, action: kill, target: "node:any@0", duration: 5s}
  - {at: 22s, action: wipe, target: "node:any@2", duration: 5s}
