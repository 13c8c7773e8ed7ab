seed: 3
duration: 345s
budget: 60
network: {routers: 600, vantage_points: 4, destinations: 250, noise: {churn: 20}}
events:
  - {id: flap, at: 10s, kind: link_down, size: 150, undo_after: 30s, repeat: 2, every: 60s}
  - {id: early, at: 250s, kind: link_down, size: 100, undo_after: 62s}
  - {id: late, at: 322s, kind: link_down, size: 80}
