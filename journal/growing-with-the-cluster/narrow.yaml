name: narrow
seed: 1
duration: 60s
budget: 100
network: {vantage_points: 64, destinations: 10000, routers: 30000}
events:
  - {id: big, at: 5s, kind: link_down, size: 20000, converge: 1s}
  - {id: small, at: 8s, kind: link_down, size: 2000, converge: 1s}
  - {id: depeer, at: 11s, kind: depeer, size: 4000, converge: 5s}
