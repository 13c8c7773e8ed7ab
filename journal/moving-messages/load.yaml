name: wire
seed: 3
budget: 100
duration: 45s
network: {vantage_points: 75, destinations: 20000}
events:
  - {id: core, at: 2s, kind: link_down, size: 20000, converge: 1s, undo_after: 30s}
queries: {rate: 1500, skew: 1.3}
