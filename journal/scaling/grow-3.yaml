# core-link, grown in step for 3 servers with --replicas 3 --shards 16. Run it in 8 parts.
name: grow-3
seed: 96
duration: 180s

network: {vantage_points: 1000}

events:
  - {id: core, at: 20s, kind: link_down, size: 7500000, converge: 1s, undo_after: 125s}

queries: {rate: 5000}
