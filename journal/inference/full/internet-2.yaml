name: internet-2
seed: 601
duration: 420s
network: {placement: internet}
start: {warmup: 30s}
events:
  - {id: router_down-large, at: 10s, kind: router_down, size: 600000, converge: 3s, undo_after: 124s}
  - {id: link_down-medium, at: 72s, kind: link_down, size: 50000, converge: 0s, undo_after: 154s}
  - {id: blackhole-small, at: 134s, kind: blackhole, size: 1000, converge: 0s, undo_after: 124s}
  - {id: reweight-medium, at: 196s, kind: reweight, size: 50000, converge: 0s, undo_after: 124s}
  - {id: depeer-medium, at: 258s, kind: depeer, size: 50000, converge: 20s, undo_after: 124s}
