# Many shards and much reading, on a network so small that probing costs little.
name: wide-reads
seed: 3
duration: 50s
budget: 100
network: {vantage_points: 24, destinations: 10000, routers: 20000}
events:
  - {id: core, at: 5s, kind: link_down, size: 15000, converge: 1s}
queries: {rate: 300, skew: 1.3}
