seed: 1
duration: 230s
budget: 40
network: {routers: 4000, vantage_points: 8, destinations: 8000}
start: {warmup: 10s}
events:
  - {id: e1, at: 5s, kind: prefix_shift, size: 1500, converge: 5s, undo_after: 50s, repeat: 2, every: 90s}
  - {id: e2, at: 30s, kind: new_peering, size: 1000, converge: 10s, undo_after: 130s}
  - {id: e3, at: 70s, kind: link_down, size: 2000, converge: 2s, near: e2, undo_after: 125s}
  - {id: e4, at: 80s, kind: depeer, size: 1000, converge: 15s, undo_after: 125s}
