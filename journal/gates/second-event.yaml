# `scenarios/second-event.yaml`, scaled down so that many seeds can be run.
name: second-event
seed: 3
duration: 300s

network: {vantage_points: 48, routers: 30000, destinations: 40000,  noise: {icmp_rate: 33}}
budget: 100
events:
  - {id: first, at: 20s, kind: link_down, size: 60000, converge: 1s, undo_after: 220s}
  - {id: second, at: 45s, kind: link_down, size: 20000, near: first, converge: 1s, undo_after: 150s}
  - {id: bystander, at: 50s, kind: link_down, size: 1000, undo_after: 180s}

