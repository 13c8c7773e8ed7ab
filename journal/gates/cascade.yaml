# `scenarios/cascade.yaml`, scaled down so that many seeds can be run.
name: cascade
seed: 41
duration: 330s

network: {vantage_points: 48, routers: 30000, destinations: 40000,  noise: {icmp_rate: 33}}
budget: 100
events:
  - {id: cut, at: 15s, kind: link_down, size: 40000, converge: 2s, undo_after: 270s}
  - {id: reweight, at: 45s, kind: reweight, size: 50000, near: cut, converge: 4s, undo_after: 160s}
  - {id: bystander, at: 60s, kind: router_down, size: 1500, undo_after: 180s}
  - {id: crash, at: 130s, kind: router_down, size: 16000, near: cut, converge: 5s, undo_after: 140s}

