seed: 5
duration: 70s
budget: 100
network: {routers: 20000, vantage_points: 24, destinations: 10000}
events:
  - {id: link, at: 5s, kind: link_down, size: 10000}
cluster: {servers: 3}
queries: {rate: 1000}
faults: [{at: 10s, kind: cut_link, target: leader}]
