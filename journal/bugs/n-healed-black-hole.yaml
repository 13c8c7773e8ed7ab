duration: 330s
budget: 50
network: {routers: 2000, vantage_points: 12, destinations: 200}
events:
  - {id: hole, at: 10s, kind: blackhole, size: 400, undo_after: 60s}
  - {id: slow, at: 100s, kind: link_down, size: 500, converge: 10s, undo_after: 70s}
  - {id: hole2, at: 130s, kind: blackhole, size: 150, near: slow, undo_after: 60s}
  - {id: router, at: 230s, kind: router_down, size: 400, converge: 4s, undo_after: 60s}
