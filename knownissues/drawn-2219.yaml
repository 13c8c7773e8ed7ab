name: drawn-2219
seed: 2219
duration: 385s
budget: 36

network:
  routers: 24000
  vantage_points: 30
  destinations: 30000
  placement: provider
  ipv6: 0.4
  noise:
    loss: 0.005
    rate_limited_routers: 0.5
    icmp_rate: 6
    per_flow_balancers: 0.15

start: {stale: 0.02, warmup: 20s}

events:
  - {id: e1, at: 10s, kind: depeer, size: 16131, converge: 5s, undo_after: 167s}
  - {id: e2, at: 21s, kind: prefix_shift, size: 16080, converge: 0s, near: e1, undo_after: 175s}
  - {id: e3, at: 63s, kind: blackhole, size: 2766, converge: 0s, undo_after: 201s}
  - {id: e4, at: 93s, kind: router_down, size: 6620, converge: 6s, undo_after: 175s}
  - {id: e5, at: 148s, kind: reweight, size: 3821, converge: 0s, undo_after: 197s}
  - {id: e6, at: 157s, kind: reweight, size: 15070, converge: 1s, undo_after: 163s}
