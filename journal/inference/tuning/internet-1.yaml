name: internet-1
seed: 311
duration: 560s
network: {vantage_points: 100, placement: internet, noise: {icmp_rate: 50}}
start: {warmup: 30s}
events:
  - {id: prefix_shift-small, at: 10s, kind: prefix_shift, size: 600, converge: 15s, undo_after: 125s}
  - {id: reweight-large, at: 45s, kind: reweight, size: 150000, converge: 0s, undo_after: 125s}
  - {id: new_peering-small, at: 80s, kind: new_peering, size: 600, converge: 20s, undo_after: 125s}
  - {id: new_peering-large, at: 115s, kind: new_peering, size: 150000, converge: 20s, undo_after: 125s}
  - {id: reweight-medium, at: 150s, kind: reweight, size: 12500, converge: 0s, undo_after: 125s}
  - {id: blackhole-medium, at: 185s, kind: blackhole, size: 12500, converge: 0s, undo_after: 125s}
  - {id: prefix_shift-medium, at: 220s, kind: prefix_shift, size: 12500, converge: 15s, undo_after: 125s}
  - {id: router_down-small, at: 255s, kind: router_down, size: 600, converge: 3s, undo_after: 125s}
  - {id: link_down-small, at: 290s, kind: link_down, size: 600, converge: 0s, undo_after: 125s}
  - {id: prefix_shift-large, at: 325s, kind: prefix_shift, size: 150000, converge: 15s, undo_after: 125s}
  - {id: link_up-large, at: 360s, kind: link_up, size: 150000, converge: 3s, undo_after: 125s}
  - {id: depeer-medium, at: 395s, kind: depeer, size: 12500, converge: 20s, undo_after: 125s}
