# An hour of background change and events, to see whether memory, disk and start-up time level off.
name: hour
seed: 101
duration: 3900s

network: {routers: 20000, vantage_points: 32, destinations: 50000, noise: {churn: 3}}

events:
  - {id: link, at: 30s, kind: link_down, size: 40000, converge: 1s, undo_after: 60s, repeat: 13, every: 300s}
  - {id: peering, at: 130s, kind: depeer, size: 10000, undo_after: 60s, repeat: 13, every: 300s}
  - {id: router, at: 230s, kind: router_down, size: 20000, undo_after: 60s, repeat: 12, every: 300s}

queries: {rate: 200}
