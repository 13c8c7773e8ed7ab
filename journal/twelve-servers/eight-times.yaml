# Eight times full size, for 12 servers with --replicas 3 --shards 128, in 32 parts.
# Kill the catalog's leader at 29 s, and start it 30 s later.
name: eight-times
seed: 7209
duration: 175s

network: {vantage_points: 3200}

events:
  - {id: core, at: 25s, kind: link_down, size: 24000000, converge: 1s, undo_after: 122s}

queries: {rate: 16000, skew: 1.3}
