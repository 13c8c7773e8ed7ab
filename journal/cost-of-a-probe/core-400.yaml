name: core-400
seed: 2
duration: 90s
network: {vantage_points: 400}
events:
  - {id: core, at: 40s, kind: link_down, size: 3000000, converge: 1s, undo_after: 40s}
queries: {rate: 2000}
