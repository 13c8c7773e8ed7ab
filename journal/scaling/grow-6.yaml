# core-link, grown in step for 6 servers with --replicas 3 --shards 32. Run it in 15 parts.
name: grow-6
seed: 96
duration: 180s

network: {vantage_points: 2000}

events:
  - {id: core, at: 20s, kind: link_down, size: 15000000, converge: 1s, undo_after: 125s}

queries: {rate: 10000}
