name: narrow
seed: 1
duration: 135s
budget: 120
network: {routers: 60000, vantage_points: 20, destinations: 100000}
events:
  - {id: peering, at: 10s, kind: new_peering, size: 30000, spread: narrow, converge: 15s}
