name: many-faults
seed: 4
duration: 100s
network: {vantage_points: 40, destinations: 20000}
events:
  - {id: core, at: 15s, kind: link_down, size: 30000, converge: 1s, undo_after: 60s}
faults:
  - {at: 16s, kind: kill, target: leader, for: 15s}
  - {at: 50s, kind: pause, target: leader, for: 8s}
  - {at: 76s, kind: partition, target: leader, for: 10s}
queries: {rate: 400}
