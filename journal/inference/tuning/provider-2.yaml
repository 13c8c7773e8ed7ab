name: provider-2
seed: 302
duration: 560s
network: {vantage_points: 100, placement: provider, noise: {icmp_rate: 50}}
start: {warmup: 30s}
events:
  - {id: depeer-large, at: 10s, kind: depeer, size: 500000, converge: 20s, undo_after: 125s}
  - {id: link_down-small, at: 45s, kind: link_down, size: 600, converge: 0s, undo_after: 125s}
  - {id: new_peering-small, at: 80s, kind: new_peering, size: 600, converge: 20s, undo_after: 125s}
  - {id: new_peering-large, at: 115s, kind: new_peering, size: 500000, converge: 20s, undo_after: 125s}
  - {id: router_down-small, at: 150s, kind: router_down, size: 600, converge: 3s, undo_after: 125s}
  - {id: prefix_shift-large, at: 185s, kind: prefix_shift, size: 500000, converge: 15s, undo_after: 125s}
  - {id: link_down-large, at: 220s, kind: link_down, size: 500000, converge: 0s, undo_after: 125s}
  - {id: link_down-medium, at: 255s, kind: link_down, size: 20000, converge: 0s, undo_after: 125s}
  - {id: blackhole-large, at: 290s, kind: blackhole, size: 500000, converge: 0s, undo_after: 125s}
  - {id: reweight-small, at: 325s, kind: reweight, size: 600, converge: 0s, undo_after: 125s}
  - {id: router_down-medium, at: 360s, kind: router_down, size: 20000, converge: 3s, undo_after: 125s}
  - {id: new_peering-medium, at: 395s, kind: new_peering, size: 20000, converge: 20s, undo_after: 125s}
