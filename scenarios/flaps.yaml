# Two links go down and up at different paces, seen from 30 vantage points with 36 probes a second each.
seed: 5
duration: 560s
budget: 36

network: {vantage_points: 30, routers: 24000, destinations: 30000, noise: {icmp_rate: 12}}

events:
  - {id: slow, at: 15s, kind: link_down, size: 35000, converge: 2s, undo_after: 55s, repeat: 5, every: 100s}
  - {id: quick, at: 70s, kind: link_down, size: 9000, spread: narrow, undo_after: 20s, repeat: 8, every: 47s}
