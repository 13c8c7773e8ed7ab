# core-link, grown in step for 12 servers with --replicas 3 --shards 64. Run it in 30 parts.
name: grow-12
seed: 96
duration: 180s

network: {vantage_points: 4000}

events:
  - {id: core, at: 20s, kind: link_down, size: 30000000, converge: 1s, undo_after: 125s}

queries: {rate: 20000}
