seed: SEED
duration: 70s
budget: 100
network: {routers: 3000, vantage_points: 12, destinations: 2000}
events:
  - {id: link, at: 8s, kind: link_down, size: 2000, undo_after: 45s}
queries: {rate: 50}
