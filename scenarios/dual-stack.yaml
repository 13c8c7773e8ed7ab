# Five changes that each move paths of both address families, and must each be one event. There is no noise to blame.
seed: 43
duration: 560s

network: {vantage_points: 40, routers: 50000, destinations: 100000, ipv6: 0.4, noise: none}
start: {stale: 0}

events:
  - {id: drain, at: 10s, kind: reweight, size: 150000, converge: 3s, undo_after: 260s}
  - {id: reboot, at: 90s, kind: router_down, size: 200000, near: drain, converge: 5s, undo_after: 140s}
  - {id: customer, at: 150s, kind: link_down, size: 200, undo_after: 200s}
  - {id: peering, at: 300s, kind: new_peering, size: 60000, converge: 15s, undo_after: 200s}
  - {id: drop, at: 370s, kind: blackhole, size: 30000, undo_after: 150s}
