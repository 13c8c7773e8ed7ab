# The mechanics of grow-12 at a 25th of the paths and a tenth of the probes.
name: grow-tiny
seed: 96
duration: 120s
budget: 30

network: {vantage_points: 4000, destinations: 10000, routers: 50000}

events:
  - {id: core, at: 20s, kind: link_down, size: 1200000, converge: 1s, undo_after: 70s}

queries: {rate: 20000}
