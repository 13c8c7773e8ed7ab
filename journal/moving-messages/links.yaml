name: links
seed: 7
duration: 170s
budget: 100
network: {routers: 20000, vantage_points: 32, destinations: 5000}
events:
  - {id: link0, at: 10s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link1, at: 21s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link2, at: 32s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link3, at: 43s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link4, at: 54s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link5, at: 65s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link6, at: 76s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link7, at: 87s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link8, at: 98s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link9, at: 109s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link10, at: 120s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link11, at: 131s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link12, at: 142s, kind: link_down, size: 2500, undo_after: 8s}
  - {id: link13, at: 153s, kind: link_down, size: 2500, undo_after: 8s}
queries: {rate: 50, skew: 1.3}
