# Events that share paths. The first and the last outlast the run, and the budget leaves most routes predicted.
duration: 150s
budget: 10
network: {routers: 2000, vantage_points: 5, destinations: 300}
events:
  - {id: lasting, at: 5s, kind: link_down, size: 450}
  - {id: undone, at: 40s, kind: link_down, size: 300, near: lasting, undo_after: 35s}
  - {id: hole, at: 90s, kind: blackhole, size: 100, near: lasting, undo_after: 25s}
  - {id: last, at: 130s, kind: link_down, size: 200, near: lasting}
cluster: {servers: 1}
queries: {rate: 1}
