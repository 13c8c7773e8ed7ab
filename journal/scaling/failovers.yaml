# A quarter of full size with --shards 4, so each shard has its full load, and eight failovers.
name: failovers
seed: 2
duration: 420s
network: {vantage_points: 100}
events:
  - {id: core, at: 20s, kind: link_down, size: 750000, converge: 1s, undo_after: 180s}
  - {id: two, at: 260s, kind: link_down, size: 750000, converge: 1s, undo_after: 100s}
faults:
  - {at: 22s, kind: kill, target: leader, for: 30s}
  - {at: 110s, kind: pause, target: leader, for: 15s}
  - {at: 201s, kind: partition, target: leader, for: 25s}
  - {at: 240s, kind: pause, target: leader, for: 15s}
  - {at: 262s, kind: kill, target: leader, for: 30s}
  - {at: 310s, kind: pause, target: leader, for: 15s}
  - {at: 335s, kind: pause, target: leader, for: 5s}
  - {at: 350s, kind: pause, target: leader, for: 15s}
queries: {rate: 1000}
