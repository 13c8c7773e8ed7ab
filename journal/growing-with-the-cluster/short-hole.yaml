duration: 50s
budget: 50
network: {routers: 6000, vantage_points: 40, destinations: 4000}
events:
  - {id: hole, at: 5s, kind: blackhole, size: 1000, undo_after: 25s}
