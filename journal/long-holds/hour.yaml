# For `bench --shards 2`: an hour at a sixteenth of full size, to show what grows.
seed: 4501
duration: 3900s
network: {vantage_points: 24}
events:
  - {id: e0, at: 20s, kind: link_down, size: 180000, converge: 1s, undo_after: 150s}
  - {id: e1, at: 320s, kind: depeer, size: 30000, converge: 20s, undo_after: 150s}
  - {id: e2, at: 620s, kind: router_down, size: 120000, converge: 3s, undo_after: 150s}
  - {id: e3, at: 920s, kind: link_down, size: 1000, converge: 1s, undo_after: 150s}
  - {id: e4, at: 1220s, kind: link_down, size: 180000, converge: 1s, undo_after: 150s}
  - {id: e5, at: 1520s, kind: depeer, size: 30000, converge: 20s, undo_after: 150s}
  - {id: e6, at: 1820s, kind: router_down, size: 120000, converge: 3s, undo_after: 150s}
  - {id: e7, at: 2120s, kind: link_down, size: 1000, converge: 1s, undo_after: 150s}
  - {id: e8, at: 2420s, kind: link_down, size: 180000, converge: 1s, undo_after: 150s}
  - {id: e9, at: 2720s, kind: depeer, size: 30000, converge: 20s, undo_after: 150s}
  - {id: e10, at: 3020s, kind: router_down, size: 120000, converge: 3s, undo_after: 150s}
  - {id: e11, at: 3320s, kind: link_down, size: 1000, converge: 1s, undo_after: 150s}
queries: {rate: 120}
