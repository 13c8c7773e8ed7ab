name: wide
seed: 1
duration: 135s
budget: 60
network: {routers: 40000, vantage_points: 160, destinations: 25000}
events:
  - {id: peering, at: 10s, kind: new_peering, size: 24000, spread: wide, converge: 15s}
