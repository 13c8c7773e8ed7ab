# For `bench`: a leader is killed every 9 s, while a link goes down and up.
seed: 4
duration: 150s
budget: 30

network:
  routers: 20000
  vantage_points: 40
  destinations: 25000
  noise: {icmp_rate: 10}

events:
  - {id: flap, at: 10s, kind: link_down, size: 30000, undo_after: 50s, repeat: 2, every: 70s}

queries: {rate: 50}

faults:
  - {at: 12s, kind: kill, target: leader, for: 1s}
  - {at: 21s, kind: kill, target: leader, for: 1s}
  - {at: 30s, kind: kill, target: leader, for: 1s}
  - {at: 39s, kind: kill, target: leader, for: 1s}
  - {at: 48s, kind: kill, target: leader, for: 1s}
  - {at: 57s, kind: kill, target: leader, for: 1s}
  - {at: 66s, kind: kill, target: leader, for: 1s}
  - {at: 75s, kind: kill, target: leader, for: 1s}
  - {at: 84s, kind: kill, target: leader, for: 1s}
  - {at: 93s, kind: kill, target: leader, for: 1s}
  - {at: 102s, kind: kill, target: leader, for: 1s}
  - {at: 111s, kind: kill, target: leader, for: 1s}
  - {at: 120s, kind: kill, target: leader, for: 1s}
  - {at: 129s, kind: kill, target: leader, for: 1s}
  - {at: 138s, kind: kill, target: leader, for: 1s}
