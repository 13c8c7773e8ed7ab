# Drawn seed 10015, cut down and started with no routes.
name: drawn-10015
seed: 10015
duration: 368s
budget: 36

network:
  routers: 3000
  vantage_points: 30
  destinations: 1500
  placement: internet
  ipv6: 0.4
  noise:
    loss: 0.02
    rate_limited_routers: 0.5
    icmp_rate: 6
    per_flow_balancers: 0.15

start: {routes: none}

events:
  - {id: e1, at: 10s, kind: link_down, size: 110, converge: 3s, undo_after: 63s, repeat: 3, every: 94s}
  - {id: e2, at: 37s, kind: blackhole, size: 539, converge: 0s, undo_after: 146s}
  - {id: e3, at: 90s, kind: reweight, size: 75, converge: 1s, undo_after: 147s}
  - {id: e4, at: 101s, kind: reweight, size: 82, converge: 3s, undo_after: 180s}
  - {id: e5, at: 130s, kind: reweight, size: 1343, converge: 2s, undo_after: 198s}
  - {id: e6, at: 164s, kind: prefix_shift, size: 126, converge: 2s, undo_after: 137s}
