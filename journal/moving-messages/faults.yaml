# For `bench --shards 4`: enough servers for the catalog's polls, probers for a beat, and readers for HTTP/1.
name: faults-on-the-beat
seed: 41
duration: 190s
budget: 30

network: {routers: 20000, vantage_points: 40, destinations: 5000}

events:
  - {id: flap, at: 10s, kind: link_down, size: 6000, undo_after: 45s, repeat: 2, every: 90s}

cluster: {servers: 6}

faults:
  - {at: 12s, kind: kill, target: leader, for: 12s}
  - {at: 35s, kind: pause, target: leader, for: 10s}
  - {at: 55s, kind: partition, target: minority, for: 15s}
  - {at: 80s, kind: wipe, target: leader, for: 5s}
  - {at: 102s, kind: one_way, target: leader, for: 12s}
  - {at: 125s, kind: rollback, target: leader, for: 5s}
  - {at: 150s, kind: cut_link, target: leader, for: 15s}

queries: {rate: 800, skew: 1.3}
