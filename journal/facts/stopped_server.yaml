duration: 100s
budget: 12
network: {routers: 2000, vantage_points: 3, destinations: 120}
events:
  - {id: flap, at: 8s, kind: link_down, size: 90, undo_after: 25s, repeat: 2, every: 50s}
  - {id: other, at: 80s, kind: link_down, size: 100}
cluster: {servers: 1}
queries: {rate: 1}
