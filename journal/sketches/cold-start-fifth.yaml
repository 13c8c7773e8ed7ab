# A new cluster with no routes. With a fifth left to the watch, the budget has paid for two probes a path at `early`, and four at `later`.
name: cold-start-fifth
seed: 10001
duration: 1220s
budget: 60

network: {vantage_points: 100, routers: 10000, destinations: 12500, placement: internet, noise: {icmp_rate: 20}}

start: {routes: none}

events:
  - {id: early, at: 530s, kind: link_down, size: 24000, converge: 1s, undo_after: 130s}
  - {id: later, at: 1060s, kind: link_down, size: 12000, converge: 1s, undo_after: 130s}
