# One link flaps throughout the faults, and another fails for good. Then some of a border's paths move, and the rest can be shown unchanged.
duration: 420s
budget: 50
network:
  routers: 2000
  vantage_points: 12
  destinations: 200
  noise: {per_packet_balancers: 0, churn: 20}
start: {routes: none}
events:
  - {id: flap, at: 5s, kind: link_down, size: 600, spread: wide, converge: 1s, undo_after: 28s, repeat: 6, every: 47s}
  - {id: lasting, at: 150s, kind: link_down, size: 300, converge: 1s}
  - {id: partial, at: 280s, kind: prefix_shift, size: 100, converge: 1s}
