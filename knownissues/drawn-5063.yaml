name: drawn-5063
seed: 5063
duration: 291s
budget: 20

network:
  routers: 10000
  vantage_points: 12
  destinations: 8000
  placement: internet
  ipv6: 0.2
  noise:
    loss: 0.02
    rate_limited_routers: 0.3
    icmp_rate: 6
    per_flow_balancers: 0.15

start: {stale: 0.005, warmup: 20s}

events:
  - {id: e1, at: 10s, kind: depeer, size: 100, converge: 15s, undo_after: 176s}
  - {id: e2, at: 20s, kind: blackhole, size: 187, converge: 0s, undo_after: 207s}
  - {id: e3, at: 40s, kind: blackhole, size: 1175, converge: 0s, near: e1, undo_after: 167s}
  - {id: e4, at: 93s, kind: link_down, size: 450, converge: 1s, undo_after: 56s}
  - {id: e5, at: 117s, kind: prefix_shift, size: 610, converge: 5s, undo_after: 152s}
  - {id: e6, at: 166s, kind: link_up, size: 100, converge: 1s, undo_after: 201s}
