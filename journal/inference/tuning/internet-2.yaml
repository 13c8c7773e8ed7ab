name: internet-2
seed: 312
duration: 560s
network: {vantage_points: 100, placement: internet, noise: {icmp_rate: 50}}
start: {warmup: 30s}
events:
  - {id: link_up-medium, at: 10s, kind: link_up, size: 12500, converge: 3s, undo_after: 125s}
  - {id: depeer-small, at: 45s, kind: depeer, size: 600, converge: 20s, undo_after: 125s}
  - {id: router_down-large, at: 80s, kind: router_down, size: 150000, converge: 3s, undo_after: 125s}
  - {id: new_peering-medium, at: 115s, kind: new_peering, size: 12500, converge: 20s, undo_after: 125s}
  - {id: link_down-medium, at: 150s, kind: link_down, size: 12500, converge: 0s, undo_after: 125s}
  - {id: depeer-large, at: 185s, kind: depeer, size: 150000, converge: 20s, undo_after: 125s}
  - {id: reweight-small, at: 220s, kind: reweight, size: 600, converge: 0s, undo_after: 125s}
  - {id: blackhole-small, at: 255s, kind: blackhole, size: 600, converge: 0s, undo_after: 125s}
  - {id: link_down-large, at: 290s, kind: link_down, size: 150000, converge: 0s, undo_after: 125s}
  - {id: router_down-medium, at: 325s, kind: router_down, size: 12500, converge: 3s, undo_after: 125s}
  - {id: blackhole-large, at: 360s, kind: blackhole, size: 150000, converge: 0s, undo_after: 125s}
  - {id: link_up-small, at: 395s, kind: link_up, size: 600, converge: 3s, undo_after: 125s}
