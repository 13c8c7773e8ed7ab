name: failover-at-the-peak
seed: 2
duration: 70s
events:
  - {id: core, at: 15s, kind: link_down, size: 3000000, converge: 1s}
faults:
  - {at: 16s, kind: kill, target: leader, for: 10s}
queries: {rate: 2000}
