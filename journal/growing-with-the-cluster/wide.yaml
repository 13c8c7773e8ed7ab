name: wide
seed: 3
duration: 70s
network: {vantage_points: 320, destinations: 20000}
events:
  - {id: core, at: 30s, kind: link_down, size: 200000, converge: 1s, undo_after: 25s}
