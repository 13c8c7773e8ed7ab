# Drawn seed 3035, cut down and started with no routes.
name: drawn-3035
seed: 3035
duration: 435s
budget: 36

network:
  routers: 3000
  vantage_points: 30
  destinations: 1500
  placement: provider
  ipv6: 0.4
  noise:
    loss: 0.005
    rate_limited_routers: 0.3
    icmp_rate: 12
    per_flow_balancers: 0.25

start: {routes: none}

events:
  - {id: e1, at: 10s, kind: link_up, size: 131, converge: 3s, undo_after: 183s}
  - {id: e2, at: 18s, kind: prefix_shift, size: 100, converge: 11s, undo_after: 211s}
  - {id: e3, at: 61s, kind: prefix_shift, size: 343, converge: 19s, undo_after: 155s}
  - {id: e4, at: 88s, kind: link_down, size: 259, converge: 1s, undo_after: 165s}
  - {id: e5, at: 135s, kind: depeer, size: 118, converge: 3s, undo_after: 155s}
  - {id: e6, at: 190s, kind: link_down, size: 94, converge: 0s, undo_after: 205s}
