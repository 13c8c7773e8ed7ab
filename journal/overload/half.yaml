# Half of the overload scenario, and shorter. For --shards 2, with the servers on one core.
name: half
seed: 31
duration: 70s
network: {vantage_points: 40}
events:
  - {id: core, at: 15s, kind: link_down, size: 300000, converge: 1s, undo_after: 45s}
faults:
  - {at: 5s, kind: bulk_import, target: all_servers, for: 55s}
  - {at: 30s, kind: kill, target: leader, for: 10s}
queries: {rate: 1000, skew: 1.3}
