# Six times full size, for 12 servers with --replicas 3 --shards 96, in 24 parts.
# Kill the catalog's leader at 29 s, and start it 30 s later.
name: six-times
seed: 7209
duration: 175s

network: {vantage_points: 2400}

events:
  - {id: core, at: 25s, kind: link_down, size: 18000000, converge: 1s, undo_after: 122s}

queries: {rate: 12000, skew: 1.3}
