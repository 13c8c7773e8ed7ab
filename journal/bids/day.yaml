name: short-day
seed: 1
duration: 165s
budget: 120

network: {routers: 60000, vantage_points: 20, destinations: 100000}

events:
  - {id: link, at: 10s, kind: link_down, size: 50000, converge: 1s, undo_after: 125s}
  - {id: depeer, at: 13s, kind: depeer, size: 25000, converge: 15s, undo_after: 125s}
  - {id: shift, at: 16s, kind: prefix_shift, size: 20000, converge: 10s, undo_after: 125s}
  - {id: peering, at: 19s, kind: new_peering, size: 15000, converge: 15s, undo_after: 125s}
  - {id: hole, at: 22s, kind: blackhole, size: 5000, undo_after: 125s}
