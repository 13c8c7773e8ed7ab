# For `bench`: five servers suffer each kind of machine fault in turn, while a link goes down five times.
seed: 4
duration: 480s
budget: 30

network:
  routers: 20000
  vantage_points: 40
  destinations: 25000
  noise: {icmp_rate: 10}

events:
  - {id: flap, at: 10s, kind: link_down, size: 30000, undo_after: 50s, repeat: 5, every: 100s}

cluster: {servers: 5}

faults:
  - {at: 12s, kind: kill, target: minority, for: 15s}
  - {at: 40s, kind: duplicate, target: "prober:busiest", for: 30s}
  - {at: 62s, kind: pause, target: leader, for: 15s}
  - {at: 90s, kind: clock_jump, target: "prober:busiest", by: -120s, for: 40s}
  - {at: 112s, kind: partition, target: minority, for: 25s}
  - {at: 150s, kind: wipe, target: leader, for: 5s}
  - {at: 190s, kind: one_way, target: leader, for: 20s}
  - {at: 214s, kind: kill, target: "prober:busiest", for: 0s}
  - {at: 230s, kind: rollback, target: leader, for: 5s}
  - {at: 262s, kind: kill, target: all_servers, for: 10s}
  - {at: 305s, kind: partition, target: "probers:0.25", for: 30s}
  - {at: 345s, kind: full_disk, target: leader, for: 20s}
  - {at: 375s, kind: pause, target: majority, for: 15s}
  - {at: 400s, kind: wipe, target: "prober:busiest", for: 1s}
  - {at: 405s, kind: rollback, target: "prober:0", for: 1s}
  - {at: 412s, kind: clock_jump, target: leader, by: 600s, for: 20s}
  - {at: 440s, kind: cut_link, target: leader, for: 25s}

queries: {rate: 1000, skew: 1.3}
