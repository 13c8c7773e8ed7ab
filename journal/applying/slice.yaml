# An eighth of bad-day.yaml. With two shards, each has the load of one at full size.
name: slice
seed: 6
duration: 240s
network: {vantage_points: 50}
events:
  - {id: link, at: 10s, kind: link_down, size: 125000, converge: 1s, undo_after: 125s}
  - {id: depeer, at: 13s, kind: depeer, size: 60000, converge: 15s, undo_after: 125s}
  - {id: shift, at: 16s, kind: prefix_shift, size: 40000, converge: 10s, undo_after: 125s}
  - {id: peering, at: 19s, kind: new_peering, size: 20000, converge: 15s, undo_after: 125s}
  - {id: hole, at: 22s, kind: blackhole, size: 10000, undo_after: 125s}
queries: {rate: 250, skew: 1.3}
