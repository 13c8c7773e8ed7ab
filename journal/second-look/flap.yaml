# For `eval`: a link flaps six times and another fails for good, among 2,400 paths with 100 times the usual background change.
duration: 420s
budget: 50
network:
  routers: 2000
  vantage_points: 12
  destinations: 200
  noise: {per_packet_balancers: 0, churn: 20}
events:
  - {id: flap, at: 5s, kind: link_down, size: 600, spread: wide, converge: 1s, undo_after: 28s, repeat: 6, every: 47s}
  - {id: lasting, at: 150s, kind: link_down, size: 300, converge: 1s}
