# The hard cases: nothing fails, and destinations move rather than links.
seed: 8
duration: 520s
budget: 60

network: {routers: 20000, vantage_points: 30, destinations: 20000, placement: internet}
start: {warmup: 30s}

events:
  - {id: shift, at: 10s, kind: prefix_shift, size: 5000, share: 0.3, by: prefix, converge: 15s, undo_after: 140s}
  - {id: peering, at: 180s, kind: new_peering, size: 5000, spread: wide, converge: 20s, undo_after: 140s}
  - {id: filter, at: 350s, kind: blackhole, size: 2000, share: 0.2, undo_after: 140s}
