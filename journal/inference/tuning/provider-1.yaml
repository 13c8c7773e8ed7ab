name: provider-1
seed: 301
duration: 560s
network: {vantage_points: 100, placement: provider, noise: {icmp_rate: 50}}
start: {warmup: 30s}
events:
  - {id: router_down-large, at: 10s, kind: router_down, size: 500000, converge: 3s, undo_after: 125s}
  - {id: blackhole-small, at: 45s, kind: blackhole, size: 600, converge: 0s, undo_after: 125s}
  - {id: link_up-medium, at: 80s, kind: link_up, size: 20000, converge: 3s, undo_after: 125s}
  - {id: prefix_shift-small, at: 115s, kind: prefix_shift, size: 600, converge: 15s, undo_after: 125s}
  - {id: depeer-medium, at: 150s, kind: depeer, size: 20000, converge: 20s, undo_after: 125s}
  - {id: reweight-large, at: 185s, kind: reweight, size: 500000, converge: 0s, undo_after: 125s}
  - {id: link_up-large, at: 220s, kind: link_up, size: 500000, converge: 3s, undo_after: 125s}
  - {id: link_up-small, at: 255s, kind: link_up, size: 600, converge: 3s, undo_after: 125s}
  - {id: depeer-small, at: 290s, kind: depeer, size: 600, converge: 20s, undo_after: 125s}
  - {id: blackhole-medium, at: 325s, kind: blackhole, size: 20000, converge: 0s, undo_after: 125s}
  - {id: reweight-medium, at: 360s, kind: reweight, size: 20000, converge: 0s, undo_after: 125s}
  - {id: prefix_shift-medium, at: 395s, kind: prefix_shift, size: 20000, converge: 15s, undo_after: 125s}
